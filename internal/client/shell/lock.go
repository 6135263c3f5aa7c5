package shell

import (
	"cmp"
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
	var grants []rowlock.Grant
	done := make(chan struct{})
	go func() {
		defer close(done)
		grants, err = call(ctx, s.txn)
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
	for _, grant := range grants {
		fmt.Fprintln(s.out, describeGrant(grant))
	}
	return nil
}

func describeGrant(grant rowlock.Grant) string {
	text := "granted"
	if grant.Waited > 0 {
		text += fmt.Sprintf(" after %v", grant.Waited.Round(time.Millisecond))
	}
	text += fmt.Sprintf(": fence %d, entries %d", grant.Fence, grant.Entries)
	for i, r := range grant.Ranges {
		text += ", range " + r.String()
		if grant.RangeModes[i] != rowlock.Exclusive {
			text += " " + grant.RangeModes[i].String()
		}
	}
	return text
}

type call func(context.Context, *rowlock.Txn) ([]rowlock.Grant, error)

func one(grant rowlock.Grant, err error) ([]rowlock.Grant, error) { return []rowlock.Grant{grant}, err }

func parseCall(verb string, args []string) (call, error) {
	switch verb {
	case "all":
		return parseAll(args)
	case "table":
		return parseWholeTable(args)
	}
	mode, args, err := parseMode(verb, args)
	if err != nil {
		return nil, err
	}
	table, args, err := parseTable(verb, args)
	if err != nil {
		return nil, err
	}
	keys, err := parseKeys(args)
	if err == nil && strings.HasSuffix(verb, "range") && (len(args) != 2 || len(keys) != 2) {
		err = errors.New("a range has two ends")
	} else if err == nil && verb == "prefix" && len(keys) != 1 {
		err = errors.New("prefix takes one word, or one number")
	}
	return func(ctx context.Context, txn *rowlock.Txn) ([]rowlock.Grant, error) {
		switch verb {
		case "range":
			return one(txn.LockRange(ctx, table, mode, keys[0], keys[1]))
		case "try-range":
			return one(txn.TryLockRange(ctx, table, mode, keys[0], keys[1]))
		case "prefix":
			return one(txn.LockPrefix(ctx, table, mode, keys[0].Append(nil)))
		case "try":
			return one(txn.TryLock(ctx, table, mode, keys...))
		}
		return one(txn.Lock(ctx, table, mode, keys...))
	}, err
}

// parseMode returns the mode of a call, and its other words. A mode comes before the table, since any later word may be a key.
func parseMode(verb string, args []string) (_ rowlock.Mode, rest []string, _ error) {
	switch {
	case verb == "share":
		return rowlock.Shared, args, nil
	case len(args) > 2 && !strings.ContainsAny(args[0], "0123456789"):
		mode, err := keyspace.ParseMode(args[0])
		return mode, args[1:], err
	case verb == "range" && len(args) == 4 && args[3] == "shared":
		return rowlock.Shared, args[:3], nil
	}
	return rowlock.Exclusive, args, nil
}

func parseTable(verb string, args []string) (_ rowlock.Table, keys []string, _ error) {
	if len(args) < 2 {
		return 0, nil, fmt.Errorf("%s takes a table and keys: try help", verb)
	}
	table, err := keyspace.ParseTable(args[0])
	return table, args[1:], err
}

func (s *shell) unlock(ctx context.Context, args []string) error {
	table, args, badTable := parseTable("unlock", args)
	keys, badKey := parseKeys(args)
	if err := cmp.Or(badTable, badKey); err != nil {
		return err
	}
	n := len(s.savepoints)
	if s.txn == nil || n == 0 {
		return errors.New("there is no savepoint")
	}
	err := s.txn.Unlock(ctx, s.savepoints[n-1], table, keys...)
	if err == nil {
		fmt.Fprintln(s.out, "unlocked back to savepoint", n)
	}
	return err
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
