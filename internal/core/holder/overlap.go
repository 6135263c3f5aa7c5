package holder

import (
	"slices"

	"rowlock/internal/core/keyspace"
)

// joinOverlapping makes one request of those in one table and mode, if they name many keys, and each more than twice on average.
// An owner keeps a record of a key for each request that names it until the call has returned, and has room for only so many.
// It also returns where each request has gone, or nil if none has.
func joinOverlapping(requests []Request) (joined []Request, places []int) {
	const few = 2 * keyspace.DefaultBudget
	all := 0
	for _, r := range requests {
		all += len(r.Keys)
	}
	if len(requests) <= 2 || all <= few {
		return requests, nil
	}
	type kind struct {
		table keyspace.Table
		mode  keyspace.Mode
	}
	alike := map[kind][]int{}
	for i, r := range requests {
		alike[kind{r.Table, r.Mode}] = append(alike[kind{r.Table, r.Mode}], i)
	}
	places = slices.Repeat([]int{-1}, len(requests))
	for i, r := range requests {
		if places[i] >= 0 {
			continue
		}
		places[i] = len(joined)
		if group := alike[kind{r.Table, r.Mode}]; group[0] == i && len(group) > 2 {
			if keys, named := distinctKeys(requests, group); named > max(few, 2*len(keys)) {
				r.Keys = keys
				for _, member := range group {
					places[member] = len(joined)
				}
			}
		}
		joined = append(joined, r)
	}
	return joined, places
}

// distinctKeys returns the keys of some of the requests in order, and how many they name with repetitions.
func distinctKeys(requests []Request, some []int) (keys []keyspace.Key, named int) {
	distinct := 0
	for n, i := range some {
		keys, named = appendInPieces(keys, requests[i].Keys), named+len(requests[i].Keys)
		if len(keys) > 4*distinct || n == len(some)-1 { // so that the repetitions are never all kept at once
			keyspace.Sort(keys)
			keys = slices.Compact(keys)
			distinct = len(keys)
		}
	}
	return keys, named
}
