package api

import "time"

// Past lists waits of 100 ms or more that have ended, the longest first.
type Past struct {
	Waits []PastWait `json:"waits"`
	Total int        `json:"total"` // that the nodes remember and the query selects
	// Partial says that there were more long waits in that time than some node follows or keeps.
	Partial bool `json:"partial"`
}

// A PastWait is one call's wait at one owner.
type PastWait struct {
	Waiter   string    `json:"waiter"`
	Label    string    `json:"label"`
	Node     string    `json:"node"`
	Table    string    `json:"table"`
	Mode     string    `json:"mode"`
	Keys     Range     `json:"keys"` // where it was first found stopped
	Ended    time.Time `json:"ended"`
	AgoMs    float64   `json:"ago_ms"`
	WaitedMs float64   `json:"waited_ms"`
	Granted  bool      `json:"granted"`
	Yielded  bool      `json:"yielded"` // its transaction had yielded, and waited holding nothing
	// The longest four, in their order. The rest of the time went to brief holders, to a queue, or to waiting outside a jammed table.
	Shares []Share `json:"shares"`
}

// A Share is the part of a wait for which one transaction was in its way.
type Share struct {
	Holder string  `json:"holder"`
	Label  string  `json:"label"`
	Keys   Range   `json:"keys"`
	Ms     float64 `json:"ms"`
	Gap    bool    `json:"gap"` // as in Wait, like the next
	Queued bool    `json:"queued"`
}
