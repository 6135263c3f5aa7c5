// On Linux performance.now() stands still while the machine is suspended, and only the wall clock shows that.
// So each leap forward of the wall clock counts as a suspension. If somebody has set it, trust merely lapses until the next renewal.

const leastLeapMs = 5; // the wall clock is rounded to milliseconds
let leadMs = Date.now() - performance.now();
let asleepMs = 0;

/** Returns how far `now()` is ahead of `performance.now()`. */
export function timeAsleep(): number {
  const awake = performance.now(), leapMs = Date.now() - awake - leadMs;
  leadMs += leapMs;
  if (leapMs >= leastLeapMs) asleepMs += leapMs;
  return asleepMs;
}

/** Is `performance.now()`, but goes on through a suspension. */
export const now = (): number => performance.now() + timeAsleep();
