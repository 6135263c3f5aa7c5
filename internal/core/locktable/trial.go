package locktable

import "strings"

// Trial selects designs of admission that are being compared. Set it with -ldflags '-X rowlock/internal/core/locktable.Trial=a,b'.
var Trial string

func trial(name string) bool { return strings.Contains(","+Trial+",", ","+name+",") }

var (
	perTable  = trial("per-table")   // each sharded table has its own gate in each shard, which pauses after a deep wait
	ownCredit = trial("own-credit")  // a sharded table earns the right to walk past the gate
	afterTick = trial("after-tick")  // it walks past only once the gate's clock has ticked
	oneRule   = trial("one-rule")    // whole tables get the sharded tables' rules
	noJam     = trial("no-jam-test") // only credit closes a gate
	noPenalty = trial("no-penalty")
	noReturn  = trial("no-return") // a newcomer that has waited inside is not sent back out
)
