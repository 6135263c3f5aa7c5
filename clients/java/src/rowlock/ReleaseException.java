package rowlock;

/**
 * From {@link Client#run}, if the work had returned but the release failed. The work may have committed, so do not repeat it,
 * and do not report it as failed. It is no RowlockException, so a run around it does not repeat it either.
 */
public final class ReleaseException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Object result;
  private final boolean aborted;

  ReleaseException(Object result, RowlockException cause, boolean aborted) {
    super("the work has returned, so do not repeat it, but its release has failed: " + cause.getMessage(), cause);
    this.result = result;
    this.aborted = aborted;
  }

  /** What the work returned. */
  public Object result() {
    return result;
  }

  /** Whether the transaction may have lost locks before its release. */
  public boolean aborted() {
    return aborted;
  }
}
