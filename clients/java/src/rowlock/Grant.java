package rowlock;

/**
 * Describes a call that succeeded.
 *
 * @param fence is larger than that of every earlier conflicting grant of the same keys. Stamp it on each row before you read it.
 * @param cluster is the id of the cluster that made the grant. Storage should accept the fences of one id only.
 */
public record Grant(long fence, String cluster) {}
