package shell

import (
	"context"
	"errors"
	"slices"

	"rowlock"
	"rowlock/internal/core/keyspace"
)

// parseAll reads requests of the form [MODE] TABLE KEY..., with "and" between them.
func parseAll(words []string) (call, error) {
	var requests []rowlock.Request
	for more := true; more; {
		end := slices.Index(words, "and")
		more = end >= 0
		if !more {
			end = len(words)
		}
		r, keys, err := parseRequest(words[:end])
		if err == nil {
			r.Keys, err = parseKeys(keys)
		}
		if err != nil {
			return nil, err
		} else if len(r.Keys) == 0 {
			return nil, errors.New("all takes keys for each table: try help")
		}
		requests, words = append(requests, r), words[min(end+1, len(words)):]
	}
	return func(ctx context.Context, txn *rowlock.Txn) ([]rowlock.Grant, error) {
		return txn.LockAll(ctx, requests...)
	}, nil
}

func parseWholeTable(words []string) (call, error) {
	r, rest, err := parseRequest(words)
	if err == nil && len(rest) > 0 {
		err = errors.New("table takes no keys")
	}
	return func(ctx context.Context, txn *rowlock.Txn) ([]rowlock.Grant, error) {
		return one(txn.LockTable(ctx, r.Table, r.Mode))
	}, err
}

// parseRequest reads [MODE] TABLE, and returns the words after it.
func parseRequest(words []string) (r rowlock.Request, rest []string, err error) {
	r.Mode = rowlock.Exclusive
	if len(words) > 0 {
		if mode, err := keyspace.ParseMode(words[0]); err == nil {
			r.Mode, words = mode, words[1:]
		}
	}
	if len(words) == 0 {
		return r, nil, errors.New("a table is missing: try help")
	}
	r.Table, err = keyspace.ParseTable(words[0])
	return r, words[1:], err
}
