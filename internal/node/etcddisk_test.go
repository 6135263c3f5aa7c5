package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"rowlock/internal/cluster/etcdtest"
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

// databaseOf returns the pages of a coordinator's database, wherever it keeps them.
func (c cluster) databaseOf(i int) (pages []byte) {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", c.Nodes()[i].PID))
	for _, fd := range open {
		if path, _ := os.Readlink(fd); strings.Contains(path, "rowlock-etcd") || strings.HasSuffix(path, "/snap/db") {
			data, _ := os.ReadFile(fd) // the caller tries again
			pages = append(pages, data...)
		}
	}
	return pages
}

// Each member judges a conditional write by its own copy of a record, so one that differs parts from the others for good.
func TestNoMemberOfEtcdAnswersFromARecordWhoseHeaderIsDamaged(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it finds a process's files in /proc")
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
			c.eventually("the database has the record", func() bool { return regexp.MustCompile(pattern).Match(c.databaseOf(1)) })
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
