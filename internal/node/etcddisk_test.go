package node_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/cluster/store"
	"rowlock/lab/local"
)

// flipInEtcd finds the pattern in every file of a coordinator's etcd, and flips bits of the byte at which its group begins, in each match.
func (c cluster) flipInEtcd(i int, pattern string, bits byte) {
	c.Helper()
	c.must(c.Signal(i, syscall.SIGSTOP))
	defer func() { c.must(c.Signal(i, syscall.SIGCONT)) }()
	paths, _ := filepath.Glob(filepath.Join(c.Nodes()[i].Dir, "etcd/*/member/*/*"))
	if len(paths) == 0 {
		c.Fatal("etcd has no files")
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		c.must(err)
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		c.must(err)
		defer f.Close()
		for _, at := range regexp.MustCompile(pattern).FindAllSubmatchIndex(data, -1) {
			_, err := f.WriteAt([]byte{data[at[2]] ^ bits}, int64(at[2]))
			c.must(err)
		}
	}
}

// databaseOf returns the pages of a member's database, wherever it keeps them.
func (c cluster) databaseOf(member *store.Store) []byte {
	c.Helper()
	pages, err := store.Hedge(c.Context(), member, func(ctx context.Context, conn *grpc.ClientConn) (pages []byte, _ error) {
		stream, err := pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})
		for err == nil {
			var part *pb.SnapshotResponse
			if part, err = stream.Recv(); err == io.EOF {
				return pages, nil
			}
			pages = append(pages, part.GetBlob()...)
		}
		return nil, err
	})
	c.must(err)
	return pages
}

// Each member judges a conditional write by its own copy of a record, so one that differs parts from the others for good.
func TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux keeps the database in memory: see docs/known-issues.md")
	}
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
			pattern := "(?s)" + key + flip.header
			c.eventually("the database has the record", func() bool { return regexp.MustCompile(pattern).Match(c.databaseOf(member)) })
			c.flipInEtcd(1, pattern, flip.bit)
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
