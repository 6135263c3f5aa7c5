package controller

import (
	"testing"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

func TestOnlyASoundStandbyIsPromotedEarly(t *testing.T) {
	suspect, fit := record.Member{ID: "a"}, record.Owner{ID: "b"}
	members := []record.Member{suspect, {ID: "b", Forgotten: 4}}
	for name, c := range map[string]struct {
		shard    record.Shard
		promoted bool
	}{
		"sound":             {record.Shard{Owner: suspect.Owner(), Standby: fit, Epoch: 5}, true},
		"another's":         {record.Shard{Owner: record.Owner{ID: "c"}, Standby: fit, Epoch: 5}, false},
		"none":              {record.Shard{Owner: suspect.Owner(), Epoch: 5}, false},
		"late too":          {record.Shard{Owner: suspect.Owner(), Standby: record.Owner{ID: "c"}, Epoch: 5}, false},
		"lacks a branch":    {record.Shard{Owner: suspect.Owner(), Standby: fit, Epoch: 5, Silent: true}, false},
		"a forgotten epoch": {record.Shard{Owner: suspect.Owner(), Standby: fit, Epoch: 4}, false},
	} {
		changes := earlyPromotions(&placement.Map{Shards: []record.Shard{c.shard}}, 0, members, members[:1], func(id string) bool { return id == fit.ID })
		if len(changes) > 0 != c.promoted || c.promoted && (changes[0].Shard.Owner != fit || changes[0].Shard.Epoch != 6) {
			t.Errorf("%s: the changes are %+v", name, changes)
		}
	}
}
