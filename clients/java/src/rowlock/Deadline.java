package rowlock;

import java.util.concurrent.TimeUnit;
import rowlock.RowlockException.Kind;

/** When a caller gives up: so many milliseconds after an instant of System.nanoTime, or never if that is 0. */
record Deadline(long began, int afterMs) {
  static RowlockException passed() {
    return new RowlockException(Kind.TIMEOUT, "the deadline has passed");
  }

  long leftNanos() {
    return afterMs == 0 ? Long.MAX_VALUE : began + TimeUnit.MILLISECONDS.toNanos(afterMs) - System.nanoTime();
  }

  /** Throws as soon as the deadline has passed. */
  void sleep(long ms) throws InterruptedException {
    Thread.sleep(Math.min(ms, Math.max(0, TimeUnit.NANOSECONDS.toMillis(leftNanos()) + 1)));
    if (leftNanos() <= 0) throw passed();
  }

  /** Returns a command's patience_ms. */
  int patienceMs() {
    return afterMs == 0 ? 0 : (int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(leftNanos()));
  }
}
