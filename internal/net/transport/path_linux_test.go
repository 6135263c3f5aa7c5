package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestDuplicatedPacketsAreNoLosses(t *testing.T) {
	before, after := pathOf(&unix.TCPInfo{}), pathOf(&unix.TCPInfo{Dsack_dups: 1})
	if after.Losses > before.Losses {
		t.Errorf("the losses rose from %d to %d", before.Losses, after.Losses)
	}
}
