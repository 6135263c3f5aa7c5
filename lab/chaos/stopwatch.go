package chaos

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"rowlock"
	"rowlock/lab/workload"
)

// A Stopwatch times a cluster that somebody else starts and strikes: how long it takes to form, and to replace lost owners.
type Stopwatch struct {
	Seeds  []string
	Certs  string
	Since  time.Time   // when it was founded
	Faults []time.Time // when owners are lost, the earliest first
}

// faultLandsWithin leaves room for a signal's way, and for clocks that differ.
const faultLandsWithin = 150 * time.Millisecond

// Run prints a line for the founding, and one for each fault.
func (s Stopwatch) Run(ctx context.Context, out io.Writer) error {
	client, err := rowlock.Dial(ctx, s.Seeds, rowlock.WithCerts(s.Certs))
	for err != nil && workload.Sleep(ctx, 200*ms) {
		client, err = rowlock.Dial(ctx, s.Seeds, rowlock.WithCerts(s.Certs))
	}
	if err != nil {
		return err
	}
	defer client.Close()
	event := "the founding"
	for _, at := range append([]time.Time{s.Since}, s.Faults...) {
		workload.Sleep(ctx, time.Until(at)+faultLandsWithin)
		times := timeShards(ctx, client, at)
		if len(times) < client.Shards() {
			return fmt.Errorf("only %d of %d shards have granted a lock since %s: %w", len(times), client.Shards(), event, ctx.Err())
		}
		fmt.Fprintf(out, "half of the %d shards had granted a lock %.2f s after %s, and all after %.2f s\n", len(times), times[len(times)/2].Seconds(), event, times[len(times)-1].Seconds())
		event = "a fault"
	}
	return nil
}

// timeShards returns how long after since each shard granted a lock, in ascending order.
func timeShards(ctx context.Context, client *rowlock.Client, since time.Time) (times []time.Duration) {
	var mu sync.Mutex
	var probes sync.WaitGroup
	for shard := range client.Shards() {
		probes.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * ms) {
				if _, err := probe(ctx, workload.Rowlock{Client: client}, shard); err == nil {
					mu.Lock()
					defer mu.Unlock()
					times = append(times, time.Since(since))
					return
				}
			}
		})
	}
	probes.Wait()
	slices.Sort(times)
	return times
}
