//go:build linux

package main

import (
	"cmp"
	"slices"
	"sort"
)

// This file finds the rivals of a claim.

// An index finds a table's claims by key and time. A claim is filed under its start, at the level of its length.
type index struct {
	all    []*claim
	levels [7]map[int64]*bucket
}

type bucket struct{ keys, ranges []*claim }

func width(level int) int64 { return 8 * ms << (3 * level) }

func (x *index) build() {
	slices.SortFunc(x.all, func(a, b *claim) int { return cmp.Or(cmp.Compare(a.lo, b.lo), cmp.Compare(a.asked, b.asked)) })
	for _, k := range x.all {
		level := 0
		for level < 6 && max(k.lingers, k.held)-k.asked > width(level) {
			level++
		}
		if x.levels[level] == nil {
			x.levels[level] = map[int64]*bucket{}
		}
		b := x.levels[level][k.asked/width(level)]
		if b == nil {
			b = new(bucket)
			x.levels[level][k.asked/width(level)] = b
		}
		if k.lo == k.hi {
			b.keys = append(b.keys, k)
		} else {
			b.ranges = append(b.ranges, k)
		}
	}
}

// rivals calls f for the claims of others that conflict with k, and that can have been there between two instants.
func rivals(k *claim, t0, t1 int64, f func(*claim)) {
	x := tables[k.table]
	t1 = min(t1, rec.End)
	visit := func(o *claim) {
		if o.asked <= t1 && max(o.lingers, o.held) >= t0 && k.meets(o) {
			f(o)
		}
	}
	for level, buckets := range x.levels {
		for n := t0/width(level) - 1; buckets != nil && n <= t1/width(level); n++ {
			if b := buckets[n]; b != nil {
				for i := sort.Search(len(b.keys), func(i int) bool { return b.keys[i].lo >= k.lo }); i < len(b.keys) && b.keys[i].lo <= k.hi; i++ {
					visit(b.keys[i])
				}
				for _, o := range b.ranges {
					visit(o)
				}
			}
		}
	}
}
