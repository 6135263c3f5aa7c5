package rowlock

import (
	"cmp"
	"context"
	"encoding/json"
	"time"
)

// TableSettings are those of "rowlock table". A field that is zero follows the cluster's default.
type TableSettings struct {
	// Name is for people, in operators' tools. It has at most 128 bytes.
	Name string
	// Budget is how many keys a transaction keeps exact in the table, before they are coarsened.
	Budget int
	// Adaptive gives the table an adaptive budget, which keeps scattered keys exact while there is memory. It is ignored if Budget is set.
	Adaptive bool
	// ExactLimit caps the keys that cannot be coarsened. It is never below the budget.
	ExactLimit int
	// Policy is how to coarsen: "single-range" or "keep-gaps".
	Policy string
	// MaxQueue fails a call with ErrLimit if this many already wait for its key.
	MaxQueue int
	// IdleLimit, from a second to a year, ends a transaction that makes no call for this long while others wait for it.
	IdleLimit time.Duration
}

// SetTable replaces all the settings of a table, so the zero TableSettings removes them. At most 10,000 tables can have any.
// With TLS it needs an admin's certificate.
//
// Once it has returned nil the settings are saved, and owners apply them a moment later. Lowering a limit takes no lock away.
// It fails with ErrInvalid for settings that are refused. After ErrUnavailable it may yet take effect, and may be repeated.
func (c *Client) SetTable(ctx context.Context, table Table, settings TableSettings) error {
	change := struct {
		Table       string `json:"table"`
		Name        string `json:"name"`
		Budget      int    `json:"budget"`
		Adaptive    bool   `json:"adaptive"`
		ExactLimit  int    `json:"exact_limit"`
		Policy      string `json:"policy"`
		MaxQueue    int    `json:"max_queue"`
		IdleLimitMs int64  `json:"idle_limit_ms"`
	}{
		table.String(), settings.Name, settings.Budget, settings.Adaptive, settings.ExactLimit, settings.Policy, settings.MaxQueue,
		cmp.Or(settings.IdleLimit.Milliseconds(), int64(cmp.Compare(settings.IdleLimit, 0))), // rounded to 0, it would clear the limit
	}
	return c.drivers.Admin(ctx, "/v1/tables", change, new(json.RawMessage))
}
