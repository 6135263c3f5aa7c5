package rowlock;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * System.nanoTime, made to go on through a suspension of the machine. On Linux only the wall clock shows one, so each leap forward
 * of that counts as time asleep. If somebody has set it, trust merely lapses until the next renewal.
 */
final class Clock {
  private static final long LEAST_LEAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5); // the wall clock is rounded to milliseconds

  private static LongSupplier wallMs = System::currentTimeMillis;
  private static long leadNanos = TimeUnit.MILLISECONDS.toNanos(wallMs.getAsLong()) - System.nanoTime();
  private static long asleepNanos;

  private Clock() {}

  static synchronized long nanos() {
    long awake = System.nanoTime();
    long leap = TimeUnit.MILLISECONDS.toNanos(wallMs.getAsLong()) - awake - leadNanos;
    leadNanos += leap;
    if (leap >= LEAST_LEAP_NANOS) asleepNanos += leap;
    return awake + asleepNanos;
  }
}
