package shell

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// maxKeys keeps a slip of the finger from taking all memory.
const maxKeys = 20_000_000

func (s *shell) lock(ctx context.Context, verb string, args []string) error {
	call, err := parseCall(verb, args)
	if err == nil && s.txn == nil {
		err = s.begin(nil)
	}
	if err != nil {
		return err
	}
	var grant rowlock.Grant
	done := make(chan struct{})
	go func() {
		defer close(done)
		grant, err = call(ctx, s.txn)
	}()
	select {
	case <-done:
	case <-time.After(200 * time.Millisecond):
		fmt.Fprintln(s.out, "waiting...")
		<-done
	}
	if err != nil {
		return err
	}
	text := "granted"
	if grant.Waited > 0 {
		text += fmt.Sprintf(" after %v", grant.Waited.Round(time.Millisecond))
	}
	text += fmt.Sprintf(": fence %d, entries %d", grant.Fence, grant.Entries)
	for _, r := range grant.Ranges {
		text += ", range " + r.String()
	}
	_, err = fmt.Fprintln(s.out, text)
	return err
}

type call func(context.Context, *rowlock.Txn) (rowlock.Grant, error)

func parseCall(verb string, args []string) (call, error) {
	if len(args) < 2 {
		return nil, fmt.Errorf("%s takes a table and keys: try help", verb)
	}
	table, err := keyspace.ParseTable(args[0])
	if err != nil {
		return nil, err
	}
	args, mode := args[1:], rowlock.Exclusive
	if verb == "share" {
		mode = rowlock.Shared
	} else if verb == "range" && len(args) == 3 && args[2] == "shared" {
		args, mode = args[:2], rowlock.Shared
	}
	keys, err := parseKeys(args)
	if err == nil && verb == "range" && (len(args) != 2 || len(keys) != 2) {
		err = errors.New("a range has two ends")
	}
	return func(ctx context.Context, txn *rowlock.Txn) (rowlock.Grant, error) {
		switch verb {
		case "range":
			return txn.LockRange(ctx, table, mode, keys[0], keys[1])
		case "try":
			return txn.TryLock(ctx, table, mode, keys...)
		}
		return txn.Lock(ctx, table, mode, keys...)
	}, err
}

func parseKeys(words []string) (keys []rowlock.Key, err error) {
	for _, word := range words {
		from, to, _ := strings.Cut(word, "..")
		lo, badLo := strconv.ParseInt(from, 10, 64)
		hi, badHi := strconv.ParseInt(to, 10, 64)
		if badLo != nil || badHi != nil {
			keys = append(keys, keyspace.ParseKey(word))
			continue
		}
		if hi < lo || uint64(hi-lo) >= maxKeys || len(keys) >= maxKeys {
			return nil, fmt.Errorf("%s must ascend, and have at most %d keys", word, maxKeys)
		}
		for i := range hi - lo + 1 {
			keys = append(keys, rowlock.Int(lo+i))
		}
	}
	return keys, nil
}
