package node_test

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/lab/local"
	"rowlock/lab/suite"
)

// flipInEtcd waits until the pattern is in a coordinator's database. It then flips bits of the byte at which its group begins, in each match.
func (c cluster) flipInEtcd(i int, pattern string, bits byte) {
	c.Helper()
	c.eventually("the database has the record", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.Nodes()[i].Dir, "etcd/*/member/snap/db"))
		if len(paths) != 1 {
			return false
		}
		c.must(c.Signal(i, syscall.SIGSTOP))
		defer func() { c.must(c.Signal(i, syscall.SIGCONT)) }()
		data, err := os.ReadFile(paths[0])
		c.must(err)
		db, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		c.must(err)
		defer db.Close()
		matches := regexp.MustCompile(pattern).FindAllSubmatchIndex(data, -1)
		for _, at := range matches {
			_, err := db.WriteAt([]byte{data[at[2]] ^ bits}, int64(at[2]))
			c.must(err)
		}
		return len(matches) > 0
	})
}

// Each member judges a conditional write by its own copy of a record, so one that differs parts from the others for good.
func TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged(t *testing.T) {
	suite.KnownIssue(t)
	const key = "/rowlock/map/tables/7"
	for field, flip := range map[string]struct {
		header string // the protobuf fields between the key and the value
		bit    byte
	}{
		"revision": {`\x10.{1,2}\x18(.{1,2})\x20\x01\x2a`, 0x01},
		"tag":      {`\x10.{1,2}\x18.{1,2}\x20\x01(\x2a)`, 0x10},
	} {
		t.Run(field, func(t *testing.T) {
			c := start(t, local.Config{Nodes: 3, Shards: 1})
			c.setBudget("7", 70)
			member := etcdtest.Store(c, c.Nodes()[1].Listen.Etcd)
			before, err := member.Do(t.Context(), clientv3.OpGet(key))
			c.must(err)
			c.flipInEtcd(1, "(?s)"+key+flip.header, flip.bit)
			c.setBudget("8", 80) // etcd answers from its memory for the latest write
			after, err := member.Do(t.Context(), clientv3.OpGet(key))
			if err != nil {
				return // a refusal makes a node ask the next member
			}
			want, got := before.Responses[0].GetResponseRange().Kvs[0], after.Responses[0].GetResponseRange().Kvs[0]
			if got.String() != want.String() {
				t.Errorf("the member gives %v, and had %v", got, want)
			}
		})
	}
}
