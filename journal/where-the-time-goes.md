# Where the main job's time goes

- **Problem.** At full size the bystanders' p99 is about 60 times that on one machine, and no run has said what that time is made of.
- **Options.** Give busy machines less to do, shorten a tail, or change how machines wait for each other.
- **Choice.** None yet.
- **Deciding number.** None yet.
- **Status.** The run is still to be made.

## The question for separate machines

With 200 nodes, 40,000 transactions a second and settlements of 8M and 3M rows: how much of a bystander's time is the network's least, how much is full machines, and how much is waiting for locks?
One machine cannot say, since its packets cost a tenth as much and all its processes share their cores.
