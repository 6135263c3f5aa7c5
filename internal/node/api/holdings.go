package api

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/preparedlog"
)

// Holdings are one node's, by shard.
type Holdings map[int]preparedlog.Holding

// A Survey is what the nodes that some marks name have said of those shards.
type Survey struct {
	Complete map[int][]preparedlog.Holding // by shard, if all of them have answered
	Silent   map[int]string                // for any other shard, the address of one that has not
}

const (
	// holdingsWithin is what a status gives a node.
	holdingsWithin = time.Second
	// holdersAtOnce is every holder of a cluster with the default shards.
	holdersAtOnce = 128
)

// Holdings asks each node that the marks name what it has of those shards.
func (c Client) Holdings(ctx context.Context, marks record.Marks) Survey {
	questions := map[string]record.Marks{}
	for shard, mark := range marks {
		for _, addr := range mark.Involved() {
			if questions[addr] == nil {
				questions[addr] = record.Marks{}
			}
			questions[addr][shard] = mark
		}
	}
	survey := Survey{map[int][]preparedlog.Holding{}, map[int]string{}}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(holdersAtOnce)
	for addr, question := range questions {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, holdingsWithin)
			defer cancel()
			answer, err := post[Holdings](ctx, c, addr, "/v1/node/holdings", question)
			mu.Lock()
			defer mu.Unlock()
			for shard := range question {
				if h, has := answer[shard]; has && err == nil {
					survey.Complete[shard] = append(survey.Complete[shard], h)
				} else {
					survey.Silent[shard] = addr
				}
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	for shard := range survey.Silent {
		delete(survey.Complete, shard)
	}
	return survey
}
