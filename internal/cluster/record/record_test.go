package record

import "testing"

func TestSettingsInForce(t *testing.T) {
	for name, c := range map[string]struct {
		made          Tables
		budget, limit int
	}{
		"nothing set":                      {nil, 10_000, 10_000},
		"the cluster's budget":             {Tables{Default: {Budget: 50}}, 50, 50},
		"the limit follows a lower budget": {Tables{Default: {Budget: 50}, "7": {Budget: 3}}, 3, 3},
		"a raised limit stays raised":      {Tables{Default: {Budget: 50, ExactLimit: 80}, "7": {Budget: 3}}, 3, 80},
		"the limit is never below":         {Tables{Default: {Budget: 50, ExactLimit: 80}, "7": {Budget: 90}}, 90, 90},
		"another table's":                  {Tables{"s7": {Budget: 3}}, 10_000, 10_000},
	} {
		if s := c.made.Of("7"); s.Budget != c.budget || s.ExactLimit != c.limit || s.Policy != SingleRange {
			t.Errorf("%s: got %+v, want budget %d and limit %d", name, s, c.budget, c.limit)
		}
	}
}

func TestOnlyANewClusterWithoutABudgetGivesShardedTablesAnAdaptiveOne(t *testing.T) {
	founded, _ := Empty(1, Settings{})
	withBudget, _ := Empty(1, Settings{Budget: 50})
	for name, c := range map[string]struct {
		tables Tables
		limit  int
	}{
		"a new cluster":            {founded.Tables, 16_000_000},
		"one that has a budget":    {withBudget.Tables, 50},
		"a table that has its own": {Tables{Default: founded.Tables[Default], "s7": {Budget: 60}}, 60},
		"an earlier release's":     {Tables{Default: {}}, 10_000},
	} {
		if got := c.tables.Of("s7"); got.ExactLimit != c.limit {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestWhichBudgetsAreAdaptive(t *testing.T) {
	const least, most = 10_000, 16_000_000
	founded := func(defaults Settings) Settings {
		b, _ := Empty(1, defaults)
		return b.Tables[Default]
	}
	asks := Settings{Adaptive: true}
	if got := (Settings{}).Over(founded(Settings{})); got.Adaptive != adaptiveByDefault {
		t.Errorf("a new cluster has %+v", got)
	}
	for name, c := range map[string]struct{ cluster, own, want Settings }{
		"a new cluster that asks":   {founded(asks), Settings{}, Settings{Adaptive: true, Budget: most, ExactLimit: most}},
		"an earlier release's":      {Settings{}, Settings{}, Settings{Budget: least, ExactLimit: least}},
		"the cluster has a budget":  {founded(Settings{Adaptive: true, Budget: 50}), Settings{}, Settings{Budget: 50, ExactLimit: 50}},
		"the table has a budget":    {founded(asks), Settings{Budget: most}, Settings{Budget: most, ExactLimit: most}},
		"the table asks":            {Settings{Budget: 50}, Settings{Adaptive: true}, Settings{Adaptive: true, Budget: most, ExactLimit: most}},
		"a limit bounds the budget": {founded(Settings{Adaptive: true, ExactLimit: 50_000}), Settings{}, Settings{Adaptive: true, Budget: 50_000, ExactLimit: 50_000}},
		"but not below the least":   {founded(asks), Settings{ExactLimit: 5}, Settings{Adaptive: true, Budget: least, ExactLimit: least}},
		"a higher limit":            {founded(asks), Settings{ExactLimit: 2 * most}, Settings{Adaptive: true, Budget: most, ExactLimit: 2 * most}},
	} {
		if c.want.Policy = SingleRange; c.own.Over(c.cluster) != c.want {
			t.Errorf("%s: got %+v, want %+v", name, c.own.Over(c.cluster), c.want)
		}
	}
}

func TestARestoreSkipsPastTheMarginAndTheFence(t *testing.T) {
	b := Backup{Shards: 1, Epoch: 7}
	if got, err := b.Skip(100, 5<<43|9); err != nil || got.Epoch != 107 {
		t.Errorf("by the margin: %d, %v", got.Epoch, err)
	}
	if got, err := b.Skip(100, 500<<43|9); err != nil || got.Epoch != 600 {
		t.Errorf("by the fence: %d, %v", got.Epoch, err)
	}
	if _, err := b.Skip(100, -1); err == nil {
		t.Error("a fence below 0 is ignored")
	}
	if _, err := b.Skip(1<<64-1, 0); err == nil {
		t.Error("skipped past the last epoch")
	}
	if got, err := (Backup{Shards: 1, Epoch: 1<<64 - 1}).Skip(100, 0); err == nil {
		t.Errorf("the epoch wrapped round to %d", got.Epoch)
	}
}

func TestAMoveTakesNoNameThatTwoCoordinatorsHave(t *testing.T) {
	list := Coordinators{Nodes: []Node{{Name: "n0", Addr: "a:1"}, {Name: "n1", Addr: "b:1"}, {Name: "n1", Addr: "c:1"}}}
	if next, err := list.Begin("n1", Node{Name: "n3", Addr: "d:1"}); err == nil {
		t.Errorf("by its name, it chose %v", next.Move.From)
	}
	if next, err := list.Begin("c:1", Node{Name: "n0", Addr: "d:1"}); err == nil {
		t.Errorf("it made the list %v", next.Nodes)
	}
	if next, err := list.Begin("c:1", Node{Name: "n3", Addr: "d:1"}); err != nil || next.Move.From.Addr != "c:1" {
		t.Errorf("by its address, it chose %v: %v", next.Move.From, err)
	}
	if _, err := list.Begin("n0", Node{Name: "n0", Addr: "d:1"}); err != nil {
		t.Errorf("a successor may not keep the name: %v", err)
	}
}
