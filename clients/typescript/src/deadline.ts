import { int32 } from './values.js';

const deadlines = new WeakMap<AbortSignal, number>();

/**
 * Is `AbortSignal.timeout`, but the owners learn when it will abort. A key that is offered more than it can carry then goes to
 * the callers that still have time to commit.
 */
export function deadline(ms: number): AbortSignal {
  const signal = AbortSignal.timeout(int32('the deadline', Math.ceil(ms)));
  deadlines.set(signal, performance.now() + ms);
  return signal;
}

/** @internal Returns a command's patience_ms, which is 0 if none of the signals has a deadline. */
export function patienceOf(signals: (AbortSignal | undefined)[]): number {
  const first = Math.min(...signals.map((signal) => (signal && deadlines.get(signal)) ?? Infinity));
  return first === Infinity ? 0 : Math.max(1, Math.floor(first - performance.now()));
}
