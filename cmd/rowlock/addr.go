package main

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"rowlock/internal/node/api"
)

// addrList is a flag of addresses with commas or spaces between them.
type addrList []string

func (l *addrList) String() string { return strings.Join(*l, ",") }
func (l *addrList) Type() string   { return "addresses" }

func (l *addrList) Set(text string) error {
	if *l = strings.FieldsFunc(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }); len(*l) == 0 {
		return errors.New("want host:port, or several with commas between them")
	}
	return nil
}

func addrFlag(cmd *cobra.Command) *addrList {
	addrs := &addrList{defaultAddr}
	cmd.Flags().Var(addrs, "addr", "the address of a node, or several with commas between them (or $ROWLOCK_ADDR)")
	return addrs
}

// chooseWithin is how long a silent address is waited for, while no other is ready.
const chooseWithin = 2 * time.Second

// choose returns the first node to say that it is ready, or else one that answers, or else the first address, for the command to fail at.
// The command itself goes to one node only, since a request that gets no answer may have taken effect.
func (l addrList) choose(ctx context.Context, c api.Client) string {
	if len(l) == 1 {
		return l[0]
	}
	ctx, cancel := context.WithTimeout(ctx, chooseWithin)
	defer cancel()
	type answer struct {
		addr string
		err  error
	}
	answers := make(chan answer, len(l))
	for _, addr := range l {
		go func() { answers <- answer{addr, c.Ready(ctx, addr)} }()
	}
	var unready string
	for range l {
		a := <-answers
		if _, refused := errors.AsType[*api.Error](a.err); refused {
			unready = a.addr
		} else if a.err == nil {
			return a.addr
		}
	}
	return cmp.Or(unready, l[0])
}
