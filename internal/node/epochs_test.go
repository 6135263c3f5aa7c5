package node_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func TestAShardThatRunsOutOfEpochsStopsNoNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := node.Restore(filepath.Join(dir, "n0"), record.Backup{Shards: 3, Epoch: wire.MaxEpoch - 1}); err != nil {
		t.Fatal(err)
	}
	c := start(t, local.Config{Dir: dir, Nodes: 3})
	lost := index(c.owner(0, 0).Node)
	left := []int{(lost + 1) % 3, (lost + 2) % 3}
	held, _ := c.hold(c.dial(), 1)
	c.must(c.Kill(lost))

	const complaint = "run out of epochs"
	var s api.Status
	c.eventually("the status and a log say what is wrong", func() bool {
		var logs []byte
		for _, i := range left {
			if !c.Running(i) {
				t.Fatalf("n%d has ended", i)
			}
			log, _ := os.ReadFile(filepath.Join(dir, "n"+itoa(i)+".log"))
			logs = append(logs, log...)
		}
		s, _ = c.admin.Status(t.Context(), c.addr(left[0]))
		return strings.Contains(s.Problem, complaint) && strings.Contains(string(logs), complaint)
	})
	c.must(held.Validate(t.Context()))
}

func TestAShardBeginsANewEpochBeforeItsFencesRunOutAndAbortsNobody(t *testing.T) {
	const fences = 400
	cfg := node.Config{Dir: t.TempDir(), Single: true, Shards: 1, Capacity: 1, EpochFences: fences, Log: slog.New(slog.DiscardHandler)}
	ports, reserved, err := local.Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer reserved.Close()
	cfg.Listen.Addr = ports.Addr
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := node.Run(ctx, cfg); err != nil {
			t.Error(err)
		}
		stop()
	})
	client, err := rowlock.Dial(ctx, []string{cfg.Listen.Addr}, rowlock.WithLease(time.Minute))
	for err != nil && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
		client, err = rowlock.Dial(ctx, []string{cfg.Listen.Addr}, rowlock.WithLease(time.Minute))
	}
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	txn, last := client.Begin(), int64(0)
	for key := int64(0); key < 2*fences; {
		grant, err := txn.Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(key))
		if errors.Is(err, rowlock.ErrUnavailable) && txn.Err() == nil {
			continue
		}
		if err != nil || grant.Fence <= last || grant.Fence&(1<<wire.FenceCountBits-1) > fences {
			t.Fatalf("call %d got fence %#x after %#x: %v", key, grant.Fence, last, err)
		}
		key, last = key+1, grant.Fence
	}
	if _, err := client.Begin().TryLock(ctx, 0, rowlock.Shared, rowlock.Int(0)); !errors.Is(err, rowlock.ErrConflict) {
		t.Errorf("a rival for the first key got %v", err)
	}
}
