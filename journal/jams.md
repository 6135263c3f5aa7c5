# A stall or a surge ends with its cause

- **Problem.** At 70% of the peak, one of four clients stood still for 5 s. In 4 tries of 7 all four were still jammed when we stopped watching. At twice the peak, a third to two thirds of the peak committed.
- **Options.** The newest first; holders first; a small fixed window; one that follows latency; one that follows conflicts; a small fixed room; a room that follows the client's rate.
- **Choice.** A window that follows conflicts, and a room that follows the rate. The leaks in the window are closed.
- **Deciding number.** At twice the peak, 97 to 142% of the former peak commits.
- **Status.** It stands.
