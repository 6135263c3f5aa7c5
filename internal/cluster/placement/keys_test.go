package placement

import (
	"context"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/record"
)

func TestARecordWithAFlippedBitGetsIntoNoCheckpoint(t *testing.T) {
	t.Parallel()
	written := string(put(tablePrefix+"7", record.Settings{Budget: 50_000}).ValueBytes())
	for table, value := range map[string]string{"7": strings.Replace(written, ":50000", ":40000", 1), "6": written} {
		t.Run(table, func(t *testing.T) {
			s := etcdtest.Store(t, newCluster(t))
			_, err := s.Do(t.Context(), clientv3.OpPut(tablePrefix+table, value), clientv3.OpPut(versionKey, ""))
			must(t, err)
			briefly := func() context.Context { // there is no other member to ask
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				t.Cleanup(cancel)
				return ctx
			}
			if ChangeTable(briefly(), s, table, func(s *record.Settings) error { s.Name = "accounts"; return nil }) == nil {
				t.Errorf("a change of table %s has made the damage good", table)
			}
			if c, err := ReadCheckpoint(briefly(), s, ""); err == nil {
				t.Errorf("the checkpoint has %+v", c.Tables)
			}
		})
	}
}
