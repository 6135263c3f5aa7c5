package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
	"rowlock/internal/node/api"
)

var upgradeAdvice = regexp.MustCompile(membership.AwaitsUpgrade + `.*"rowlock recover ([^"-]+)"`)

// waitUpgraded is WaitReady, but does not wait for a database's recovery. It also gives the word for which an earlier release's folders may wait. It can, since it sees the folder of every node.
func (c *Cluster) waitUpgraded(ctx context.Context) error {
	return c.until(ctx, func(ctx context.Context) error {
		problem := c.problem(ctx)
		if errors.Is(problem, errAwaitsRecovery) {
			return nil
		}
		advice := upgradeAdvice.FindStringSubmatch(fmt.Sprint(problem))
		if advice == nil {
			return problem
		}
		latest := slices.MaxFunc(c.Nodes(), func(a, b Node) int { return recordOf(a).Compare(recordOf(b)) })
		if !recordOf(latest).Cluster.GroupIsUndated() {
			return problem // the others are about to learn from it
		}
		if _, err := c.cfg.API.Recover(ctx, latest.Addr, api.Recover{Coordinators: strings.Fields(advice[1])}); err != nil {
			return fmt.Errorf("%w (%v)", problem, err) // it may be refused only for now
		}
		return problem
	})
}

func recordOf(n Node) (saved record.Checkpoint) {
	_, _ = folder.Read(filepath.Join(n.Dir, "node.json"), &saved) // the node says what is wrong with it
	return saved
}
