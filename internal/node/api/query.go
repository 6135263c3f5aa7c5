package api

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"
)

// The bounds of Query.Limit.
const (
	DefaultLimit = 20
	MaxLimit     = 1000
)

// A Query selects holdings, waiting calls or deadlocks. Zero fields select everything.
type Query struct {
	Table   string        // its String
	Key     string        // a number, or text
	Txns    []string      // any of these
	Label   string        // a part of it
	Name    string        // of a prepared transaction
	Older   time.Duration // the age of a holder, or how long a call has waited
	Past    time.Duration // list the long waits that have ended within this time, and not the present ones
	Largest bool          // list the largest holdings, not the oldest
	Limit   int           // rows of each list
}

// Encode returns q as the query of a URL.
func (q Query) Encode() string {
	v := url.Values{"txn": q.Txns}
	set := func(name, value string, given bool) {
		if given {
			v.Set(name, value)
		}
	}
	set("table", q.Table, q.Table != "")
	set("key", q.Key, q.Key != "")
	set("label", q.Label, q.Label != "")
	set("name", q.Name, q.Name != "")
	set("older", q.Older.String(), q.Older != 0)
	set("past", q.Past.String(), q.Past != 0)
	set("largest", "1", q.Largest)
	set("limit", strconv.Itoa(q.Limit), q.Limit != 0)
	return v.Encode()
}

// DecodeQuery is the inverse of Encode, and fills in the limit.
func DecodeQuery(v url.Values) (q Query, err error) {
	q = Query{Table: v.Get("table"), Key: v.Get("key"), Txns: v["txn"], Label: v.Get("label"), Name: v.Get("name"), Largest: v.Has("largest"), Limit: DefaultLimit}
	if v.Has("limit") {
		q.Limit, _ = strconv.Atoi(v.Get("limit"))
		if q.Limit < 1 || q.Limit > MaxLimit {
			return q, fmt.Errorf("a limit is from 1 to %d, not %s", MaxLimit, v.Get("limit"))
		}
	}
	if len(q.Txns) > MaxLimit {
		return q, errors.New("too many transactions")
	}
	if v.Has("past") {
		if q.Past, _ = time.ParseDuration(v.Get("past")); q.Past <= 0 {
			return q, fmt.Errorf("past is a time above 0, such as 10m, not %s", v.Get("past"))
		}
	}
	if v.Has("older") {
		q.Older, err = time.ParseDuration(v.Get("older"))
	}
	return q, err
}
