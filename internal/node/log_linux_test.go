package node_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"rowlock/lab/local"
	"rowlock/lab/suite"
)

// stallLog restarts a node with a full pipe for its log.
func (c cluster) stallLog(i int) {
	c.Helper()
	path := c.Nodes()[i].Log
	c.must(c.Kill(i))
	c.must(os.Rename(path, path+".old"))
	c.must(syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	c.must(err)
	c.Cleanup(func() { pipe.Close() })
	for written := 0; written == 0; {
		c.must(pipe.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
		written, _ = pipe.Write(make([]byte, 4<<20))
	}
	c.must(c.StartNode(i))
	c.must(os.Rename(path+".old", path))
}

func TestShardsFailOverAndMoveThoughEveryLogHasStalled(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 6})
	for i := range 3 {
		c.stallLog(i)
		c.awaitEven()
	}
	wantKept := c.holdEverywhere(6)
	c.term(2)
	wantKept()
}
