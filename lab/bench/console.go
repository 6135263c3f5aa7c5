package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"rowlock/internal/node/api"
)

// openConsoles asks what the console's page asks, as often, until sys stops. A browser's own work is left out.
func openConsoles(c Config, admin api.Client, nodes []api.NodeStatus, sys *System) {
	ctx, cancel := context.WithCancel(context.Background())
	var consoles sync.WaitGroup
	for i := range c.Consoles {
		consoles.Go(func() {
			for ctx.Err() == nil {
				if err := refresh(ctx, admin, nodes[i%len(nodes)].Addr); err != nil && ctx.Err() == nil {
					fmt.Fprintln(os.Stderr, "a console got no answer:", err)
				}
				select {
				case <-time.After(time.Second):
				case <-ctx.Done():
				}
			}
		})
	}
	stop := sys.Stop
	sys.Stop = func() {
		cancel()
		consoles.Wait()
		stop()
	}
}

func refresh(ctx context.Context, admin api.Client, addr string) error {
	overview, err := admin.Overview(ctx, addr)
	if err != nil {
		return err
	}
	var table string
	if links := overview.Waits.Links; len(links) > 1 && links[1].Wait != nil {
		table = links[1].Wait.Table
	} else if txns := overview.Top.Txns; len(txns) > 0 {
		table = txns[0].Table
	}
	_, err = admin.Locks(ctx, addr, api.Query{Table: cmp.Or(table, "0"), Largest: true, Limit: 100})
	return err
}
