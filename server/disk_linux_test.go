package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/server"
)

func TestAStartThatWaitsForRoomOnItsDiskSaysSo(t *testing.T) {
	var before unix.Rlimit // a limit on each file's size stands in for a full disk
	must(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &before))
	must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 4 << 20, Max: before.Max}))
	defer func() { must(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &before)) }()

	for patience := time.Second; ; patience *= 4 { // on a busy machine, the node may not have come to its disk yet
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		node, err := server.Start(ctx, single(t))
		cancel()
		switch {
		case err == nil:
			t.Fatal("it has started", node.Close())
		case strings.Contains(err.Error(), "cannot write to the data folder"):
			return
		case patience > 10*time.Second:
			t.Fatal(err)
		}
	}
}
