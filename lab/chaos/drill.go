package chaos

import (
	"context"
	"errors"

	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/local"
)

// A stage is a cluster, and a recorded client in this process.
type stage struct {
	*local.Cluster
	client    recordedClient
	noteFault func(kind string, stall history.Event) (end func())
}

// drill conducts a run that has no other client.
func (c Config) drill(ctx context.Context, act func(stage) error) (*check.Report, error) {
	r := newRun(ctx, c)
	_, err := r.conduct(local.Config{}, history.Settings{Default: history.Limits{Budget: c.Budget}}, checkAfterwards, func() error {
		dialling, cancel := context.WithTimeout(ctx, recovery)
		defer cancel()
		client, err := r.dial(dialling)
		if err != nil {
			return err
		}
		return errors.Join(act(stage{r.cluster, client, r.noteFault}), client.Close())
	})
	return r.result.Report, err
}
