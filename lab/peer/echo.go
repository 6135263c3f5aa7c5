package peer

import (
	"context"
	"fmt"
	"os/exec"
	"strings"

	"rowlock/lab/bench"
)

// Echo returns the Starter of bare echoes, one for each node. The command serves one, given
// the flags --listen, --owners and --shards.
func Echo(command ...string) bench.Starter {
	return func(ctx context.Context, c bench.Config) (*bench.System, error) {
		return run(func(g *group) (*bench.System, error) {
			if len(c.Addr) > 0 {
				return bench.EchoAt(c.Addr), nil
			}
			addrs := make([]string, c.Nodes)
			for i := range addrs {
				var err error
				if addrs[i], _, err = g.reserve(); err != nil {
					return nil, err
				}
			}
			for _, addr := range addrs {
				cmd := exec.Command(command[0], command[1:]...)
				cmd.Args = append(cmd.Args, "--listen", addr, "--owners", strings.Join(addrs, ","), "--shards", fmt.Sprint(c.Shards))
				if err := g.start(ctx, cmd, listening(addr)); err != nil {
					return nil, err
				}
			}
			sys := bench.EchoAt(addrs)
			sys.Usage, sys.PIDs = g.usage, g.pids
			return sys, nil
		})
	}
}
