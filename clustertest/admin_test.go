package clustertest

import (
	"testing"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/holder"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestAdminCallOfAClient(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 1, TLS: true})
	stranger := localtest.Start(t, local.Config{Nodes: 1})
	for name, c := range map[string]struct {
		cluster     *local.Cluster
		role, table string
		want        error
	}{
		"succeeds for an admin":       {cluster, "admin", "7", nil},
		"is refused to a client":      {cluster, "client", "7", rowlock.ErrInvalid},
		"is refused if it is wrong":   {cluster, "admin", "seven", rowlock.ErrInvalid},
		"passes over another cluster": {stranger, "", "7", nil},
	} {
		t.Run(name, func(t *testing.T) {
			config := driver.Config{Seeds: c.cluster.Seeds(), Lease: holder.DefaultLease}
			if c.role != "" {
				folder, err := certs.Load(cluster.Certs(c.role), nil)
				wantErr(t, err, nil)
				config.TLS = folder.Dialling
			} else {
				config.Seeds, config.Cluster = append(shared.Seeds(), config.Seeds...), stranger.ClusterName()
			}
			pool, err := driver.Start(soon(t), config)
			wantErr(t, err, nil)
			defer pool.Close()
			var tables record.Tables
			wantErr(t, pool.Admin(soon(t), "/v1/tables", api.TableChange{Table: c.table, Budget: new(12)}, &tables), c.want)
			if c.want == nil && tables["7"].Budget != 12 {
				t.Errorf("the answer is %v", tables)
			}
		})
	}
	if tables, err := (api.Client{}).Tables(soon(t), shared.Seeds()[0]); err != nil || tables["7"].Budget == 12 {
		t.Errorf("the other cluster has the settings %v (%v)", tables, err)
	}
}
