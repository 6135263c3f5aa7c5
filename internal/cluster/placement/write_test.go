package placement

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"rowlock/internal/cluster/record"
)

func TestAThousandShardsArePlacedByOneWriteUnlessThatWouldBeTooLarge(t *testing.T) {
	for host, fits := range map[string]bool{"10.0.0.1": true, strings.Repeat("h", 253): false} {
		to := record.Owner{ID: "7.647AHCW3UQ6OJVNJ", Name: host + ":7400", Addr: host + ":7400"}
		var changes []Change
		for shard := range 1024 {
			changes = append(changes, Assign(shard, record.Shard{}, record.Member{}, to, 0).Nominating(shard, to))
		}
		if _, rest := nextWrite(changes); fits != (len(rest) == 0) || len(rest) == len(changes) {
			t.Errorf("with hosts of %d bytes, %d shards are left for later writes", len(host), len(rest))
		}
	}
}

func TestAPackedTableCanAlwaysBeChangedOrCleared(t *testing.T) {
	old, changed := record.Settings{Name: "a", Budget: 1}, record.Settings{Name: "a", Budget: 2}
	for name, c := range map[string]struct {
		to      record.Settings
		refusal error
		own     bool
	}{
		"it gets a record of its own": {changed, nil, true},
		"there is no room for one":    {changed, record.ErrNoRoom, false},
		"it is cleared":               {record.Settings{}, nil, true},
	} {
		writes, err := rewriteTable("7", record.Settings{}, record.Tables{"7": old, "8": old}.Pack(), func(s *record.Settings) error {
			if *s != old {
				t.Errorf("%s: the change began from %v", name, *s)
			}
			*s = c.to
			return c.refusal
		})
		written := record.Tables{}
		for _, op := range writes {
			var s record.Settings
			_ = json.Unmarshal(op.ValueBytes(), &s)
			written[strings.TrimPrefix(string(op.KeyBytes()), tablePrefix)] = s
		}
		_, own := written["7"]
		maps.DeleteFunc(written, func(_ string, s record.Settings) bool { return s == record.Settings{} }) // as a view does
		if all, _ := written.Unpacked(); err != nil || own != c.own || all["7"] != c.to || all["8"] != old {
			t.Errorf("%s: the settings are %v: %v", name, all, err)
		}
	}
}
