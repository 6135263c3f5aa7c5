# Whoever must queue for long waits on that one key, and keeps its turn

- **Problem.** Payments that queued for a fee account kept their other rows, and closed their table. At three times what the account carries, bystanders' p99 was 4.7 s.
- **Options.** A mechanism for each symptom; or one tail for each key's queue, where a call reserves nothing, may yield, and is ordered by its age and its deadline.
- **Choice.** The tail.
- **Deciding number.** In simulated time, at ten times the account's capacity, bystanders' p99 is 4.7 ms against 2.6 ms when calm, and the account carries 399 a second of 400.
- **Status.** It stands.

## A crowd

## A jam whose members begin with another key
