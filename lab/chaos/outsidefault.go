package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"rowlock"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// An OutsideFault is one that somebody else injects into a cluster of separate machines, while clients run the audit.
type OutsideFault struct {
	Name   string
	Host   int32 // if it strikes one client
	Length time.Duration
	history.Harm
	Seeds []string // if set, the Harm's Shards must grant again within failoverLimit
	Certs string
}

// outsideOnset is how long after Record has begun the fault may strike.
const outsideOnset = time.Second

// Record writes that the fault is in force until its Length has passed or ctx has ended, and its failover is over.
func (f OutsideFault) Record(ctx context.Context, out *history.Writer) error {
	var prober recordedClient
	if len(f.Seeds) > 0 {
		client, err := rowlock.Dial(ctx, f.Seeds, rowlock.WithCerts(f.Certs))
		if err != nil {
			return err
		}
		prober = recordedClient{history.NewRecorder(client, out), client.Shards()}
		defer prober.Close()
	}
	start := time.Now()
	out.Add(&history.Event{Kind: history.Stall, Note: f.Name, Host: f.Host, Details: &history.Details{Harm: &f.Harm}})
	defer out.Add(&history.Event{Kind: history.Unstall, Note: f.Name})
	if len(f.Seeds) > 0 {
		time.Sleep(outsideOnset)
		probing, cancel := context.WithTimeout(context.WithoutCancel(ctx), recovery)
		defer cancel()
		_, err := prober.awaitShards(probing, f.Shards)
		played := history.Event{Kind: history.Played, Note: "failover"}
		if late := lateFailover(time.Since(start), err); late != nil {
			played.Details = &history.Details{Error: late.Error()}
		}
		out.Add(&played)
	}
	workload.Sleep(ctx, f.Length-time.Since(start))
	return nil
}

// lateFailover is given what awaitShards returned.
func lateFailover(took time.Duration, err error) error {
	if err == nil && took <= failoverLimit {
		return nil
	}
	return errors.Join(fmt.Errorf("the failover took %v, and may take %v", took, failoverLimit), err)
}
