package keyspace

import (
	"fmt"
	"strconv"
)

// A Mode says what a lock keeps out. Four are PostgreSQL's row-lock strengths, each of which does for those before it.
// Increment stands beside Shared, and neither does for the other. So compare modes by Covers, and never by their numbers.
//
//	           ┌─── Shared ───┐
//	KeyShare ──┤              ├── NoKeyUpdate ── Exclusive
//	           └─ Increment ──┘
type Mode uint8

// The zero Mode is none of these, so that a forgotten mode is refused. Programs may have stored these numbers, so a new mode comes last.
const (
	KeyShare    Mode = iota + 1 // FOR KEY SHARE: the row stays, and keeps its key
	Shared                      // FOR SHARE: the row stays as it is
	NoKeyUpdate                 // FOR NO KEY UPDATE: the row is written, but not its key
	Exclusive                   // FOR UPDATE: the row is written in any way, or deleted
	Increment                   // the row is not read, and changes only in ways that commute
)

// NumModes is how many there are.
const NumModes = int(Increment)

// Modes lists them, each after all that it covers.
var Modes = [NumModes]Mode{KeyShare, Shared, Increment, NoKeyUpdate, Exclusive}

// modes is all that is known of them. Every conflict, anywhere, is read from here.
var modes = [NumModes + 1]struct {
	name    string
	against uint8 // a bit for each mode that it conflicts with
}{
	KeyShare:    {"key-share", 1 << Exclusive},
	Shared:      {"shared", 1<<Increment | writing},
	Increment:   {"increment", 1<<Shared | writing},
	NoKeyUpdate: {"no-key-update", 1<<Shared | 1<<Increment | writing},
	Exclusive:   {"exclusive", 1<<KeyShare | 1<<Shared | 1<<Increment | writing},
}

const writing = 1<<NoKeyUpdate | 1<<Exclusive

// These have a place for every byte, so that reading them needs no check of bounds.
var indexOf, indexesAgainst = func() (index, against [256]uint8) {
	for i, m := range Modes {
		index[m] = uint8(i)
		for j, o := range Modes {
			if m.Conflicts(o) {
				against[m] |= 1 << j
			}
		}
	}
	return index, against
}()

// Valid reports whether m is one of Modes. Only String may be asked of any other.
func (m Mode) Valid() bool { return KeyShare <= m && m <= Increment }

// Index returns the position of m in Modes.
func (m Mode) Index() int { return int(indexOf[m]) }

// Against has a bit for the Index of each mode that conflicts with m.
func (m Mode) Against() uint8 { return indexesAgainst[m] }

// Conflicts reports whether two transactions cannot hold one key in modes m and o.
func (m Mode) Conflicts(o Mode) bool { return modes[m].against>>o&1 != 0 }

// Covers reports whether a lock in mode m does for one in mode o: it conflicts with all that o does.
func (m Mode) Covers(o Mode) bool { return modes[o].against&^modes[m].against == 0 }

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
