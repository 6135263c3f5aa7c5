package keyspace

import (
	"fmt"
	"strconv"
)

// A Mode is the strength of a lock. The four are PostgreSQL's row-lock strengths. Each conflicts with all that
// the one before it does, so a greater Mode is a stronger one, and does for any weaker one.
type Mode uint8

// The zero Mode is none of these, so that a forgotten mode is refused.
const (
	KeyShare    Mode = iota + 1 // FOR KEY SHARE: the row stays, and keeps its key
	Shared                      // FOR SHARE: the row stays as it is
	NoKeyUpdate                 // FOR NO KEY UPDATE: the row is written, but not its key
	Exclusive                   // FOR UPDATE: the row is written in any way, or deleted
)

// NumModes is how many there are.
const NumModes = int(Exclusive)

// Modes lists them, the weakest first.
var Modes = [NumModes]Mode{KeyShare, Shared, NoKeyUpdate, Exclusive}

// modes is all that is known of them. Every conflict, anywhere, is read from here.
var modes = [NumModes + 1]struct {
	name    string
	against Mode // it conflicts with this mode and the stronger ones
}{
	KeyShare:    {"key-share", Exclusive},
	Shared:      {"shared", NoKeyUpdate},
	NoKeyUpdate: {"no-key-update", Shared},
	Exclusive:   {"exclusive", KeyShare},
}

// Valid reports whether m is one of the four. Only String may be asked of any other.
func (m Mode) Valid() bool { return KeyShare <= m && m <= Exclusive }

// Index returns the position of m in Modes.
func (m Mode) Index() int { return int(m - KeyShare) }

// Against returns the modes that conflict with m, the weakest first.
func (m Mode) Against() []Mode { return Modes[modes[m].against.Index():] }

// Conflicts reports whether two transactions cannot hold one key in modes m and o.
func (m Mode) Conflicts(o Mode) bool { return o >= modes[m].against }

// Covers reports whether a lock in mode m does for one in mode o: it conflicts with all that o does.
func (m Mode) Covers(o Mode) bool { return m >= o }

// Writes reports whether only one transaction at a time can hold a key in mode m. Such keys can be coarsened.
func (m Mode) Writes() bool { return m.Conflicts(m) }

func (m Mode) String() string {
	if !m.Valid() {
		return "mode " + strconv.Itoa(int(m))
	}
	return modes[m].name
}

// ParseMode is the inverse of Mode's String.
func ParseMode(text string) (Mode, error) {
	for _, m := range Modes {
		if text == m.String() {
			return m, nil
		}
	}
	return 0, fmt.Errorf("%q is not a mode: want one of %v", text, Modes)
}
