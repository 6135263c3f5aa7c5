package api

import (
	"context"
	"net/url"

	"rowlock/internal/cluster/record"
)

// Status describes the whole cluster, as far as one node can learn it.
type Status struct {
	Cluster string `json:"cluster"`
	From    string `json:"from"` // the node that answered
	// Ready means that every shard serves, none is moving, every node reaches etcd, every coordinator votes, and the keepers can save.
	Ready   bool   `json:"ready"`
	Quorum  bool   `json:"quorum"`
	Problem string `json:"problem,omitempty"` // why it is not ready
	// Closed means that only a database's recovery is granted locks. A closed cluster is not Ready.
	Closed bool `json:"closed,omitempty"`
	// AwaitsRecovery means that the cluster is Closed or has lost shards that are not Returning, and that all its other shards serve.
	AwaitsRecovery bool `json:"awaits_recovery,omitempty"`
	// Risk says which one more loss would stop the cluster, if any would. It does not change Ready.
	Risk string `json:"risk,omitempty"`
	// Sick lists the nodes that are much slower than the rest. They do not change Ready.
	Sick record.Sick `json:"sick,omitempty"`
	// Jams lists the longest first. They do not change Ready, which is what a script waits for between two restarts.
	Jams []Jam `json:"jams"`

	Shards  int `json:"shards"`
	Serving int `json:"serving"` // shards that their owners confirmed
	Moving  int `json:"moving"`
	// WithoutStandby lists the shards that have none. If such a shard's owner is lost, so are its mirrored transactions.
	WithoutStandby []int `json:"without_standby"`
	// Lost lists the shards that may have prepared locks, and have lost both their owner and their standby. Nobody serves them.
	Lost []LostShard `json:"lost,omitempty"`
	// LowestFence is no higher than any fence that a shard grants from now on. It is 0 until all have been placed.
	LowestFence int64 `json:"lowest_fence,string"`

	Coordinators record.Coordinators `json:"coordinators"` // whether or not they vote
	Seating      record.Seating      `json:"seating"`
	Keepers      record.Keepers      `json:"keepers"`
	Defaults     record.Settings     `json:"defaults"`
	Nodes        []NodeStatus        `json:"nodes"`
	Unanswered   []string            `json:"unanswered"` // names of nodes
}

// A LostShard serves again once a holder that has kept running can be reached, or else once all are back and a folder has its log.
// Otherwise it needs a database's recovery.
type LostShard struct {
	Shard     int      `json:"shard"`
	Holders   []string `json:"holders"`             // their names, or else their addresses
	Returning bool     `json:"returning,omitempty"` // a node that runs is about to claim it, or is still reading its folder
	Silent    string   `json:"silent,omitempty"`    // a holder that it waits for
}

// MayHaveStandbys reports whether more than one node takes shards.
func (s Status) MayHaveStandbys() bool {
	takers := 0
	for _, n := range s.Nodes {
		if n.Capacity > 0 && !n.Draining {
			takers++
		}
	}
	return takers > 1
}

// NodeStatus is one node's part of a Status.
type NodeStatus struct {
	record.Place
	Name        string  `json:"name"`
	Addr        string  `json:"addr"`
	HTTP        string  `json:"http"`
	Capacity    float64 `json:"capacity"`
	Shards      []int   `json:"shards"`     // that it owns
	StandbyOf   []int   `json:"standby_of"` // the shards that it would take over
	Scratch     bool    `json:"scratch"`    // it is never a keeper
	Draining    bool    `json:"draining"`
	Coordinator bool    `json:"coordinator"` // it votes in etcd
	Leader      bool    `json:"leader"`      // it leads etcd
	Controller  bool    `json:"controller"`  // it places shards
	Stats       *Stats  `json:"stats"`       // nil if it did not answer
}

// Status asks the node at addr about the whole cluster. It works without a quorum.
func (c Client) Status(ctx context.Context, addr string) (Status, error) {
	return get[Status](ctx, c, addr, "/v1/status")
}

// Quorum is Status for one who waits for a quorum. The node asks no others, so it counts none as serving.
func (c Client) Quorum(ctx context.Context, addr string) (Status, error) {
	return get[Status](ctx, c, addr, "/v1/status?quorum")
}

// Owner says where a whole table lives.
type Owner struct {
	Shard   int    `json:"shard"`
	Node    string `json:"node"`
	Epoch   uint64 `json:"epoch"`
	Standby string `json:"standby,omitempty"`
}

// Owner asks the node at addr who owns a table, given as its String.
func (c Client) Owner(ctx context.Context, addr, table string) (Owner, error) {
	return get[Owner](ctx, c, addr, "/v1/owner?table="+url.QueryEscape(table))
}

// Tables returns all the table settings that were made.
func (c Client) Tables(ctx context.Context, addr string) (record.Tables, error) {
	return get[record.Tables](ctx, c, addr, "/v1/tables")
}

// A TableChange sets the fields that are not nil. A zero value goes back to the default.
type TableChange struct {
	Table       string  `json:"table"` // its String, or record.Default
	Name        *string `json:"name,omitempty"`
	Budget      *int    `json:"budget,omitempty"`
	Adaptive    *bool   `json:"adaptive,omitempty"`
	ExactLimit  *int    `json:"exact_limit,omitempty"`
	Policy      *string `json:"policy,omitempty"`
	MaxQueue    *int    `json:"max_queue,omitempty"`
	IdleLimitMs *int64  `json:"idle_limit_ms,omitempty"`
	LeaseMs     *int64  `json:"lease_ms,omitempty"` // only for record.Default
}

// Apply returns s as c changes it.
func (c TableChange) Apply(s record.Settings) record.Settings {
	set(&s.Name, c.Name)
	set(&s.Budget, c.Budget)
	set(&s.Adaptive, c.Adaptive)
	set(&s.ExactLimit, c.ExactLimit)
	set(&s.Policy, c.Policy)
	set(&s.MaxQueue, c.MaxQueue)
	set(&s.IdleLimitMs, c.IdleLimitMs)
	set(&s.LeaseMs, c.LeaseMs)
	return s
}

func set[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

// SetTable changes a table's settings on the live cluster, and returns all of them.
func (c Client) SetTable(ctx context.Context, addr string, change TableChange) (record.Tables, error) {
	return post[record.Tables](ctx, c, addr, "/v1/tables", change)
}

// A Drain asks a node to hand over all its shards and take no more, or to take its share again.
type Drain struct {
	Undo bool `json:"undo"`
}

// Drain returns once the node at addr owns nothing.
func (c Client) Drain(ctx context.Context, addr string, d Drain) error {
	_, err := post[struct{}](ctx, c, addr, "/v1/drain", d)
	return err
}

// An Init founds a cluster.
type Init struct {
	Coordinators []string        `json:"coordinators"` // their addresses; with an external etcd, those of any nodes
	Shards       int             `json:"shards"`
	Defaults     record.Settings `json:"defaults"`
	Expect       int             `json:"expect"`          // how many nodes must join before shards are placed; by default as many as there are coordinators
	Fixed        bool            `json:"fixed,omitempty"` // the opposite of record.Seating.Auto
	// Closed means that the caller has started every node itself, as "rowlock up" does, so no other can be about to greet them.
	Closed bool `json:"closed,omitempty"`
}

// Founded describes a cluster that has been founded or recovered. It serves a moment later.
type Founded struct {
	Cluster string `json:"cluster"`
	Epoch   uint64 `json:"epoch"`            // its epochs are above this
	Forced  bool   `json:"forced,omitempty"` // a recovery has given it a new ID

	Coordinators []record.Node `json:"coordinators,omitempty"` // only of a recovery that has kept the ID
}

// Init has the node at addr found a cluster.
func (c Client) Init(ctx context.Context, addr string, r Init) (Founded, error) {
	return post[Founded](ctx, c, addr, "/v1/init", r)
}

// A Recover gives other coordinators to a cluster whose own cannot start.
type Recover struct {
	Coordinators []string `json:"coordinators"` // the addresses of the new ones
	Stopped      []string `json:"stopped"`      // the silent nodes, by name or address, that the operator knows to have stopped
	SkipEpochs   uint64   `json:"skip_epochs"`
	AboveFence   int64    `json:"above_fence"`
	Closed       bool     `json:"closed,omitempty"` // the cluster starts closed
	// As is when the operator knew that. Zero means now. The request is refused once etcd has started again,
	// or WithinMs later, which is 20 s at the most and by default.
	As       Moment `json:"as,omitzero"`
	WithinMs int64  `json:"within_ms,omitempty"`
}

// A Moment is a time by one process's clock, with the cluster as the nodes in reach had it then.
type Moment struct {
	Process string `json:"process"`
	Clock   int64  `json:"clock"` // in nanoseconds
	Cluster string `json:"cluster"`
	Group   string `json:"group"`
}

// Moment asks the node at addr for the Moment of a recovery, which changes nothing.
func (c Client) Moment(ctx context.Context, addr string, r Recover) (Moment, error) {
	return post[Moment](ctx, c, addr, "/v1/moment", r)
}

// Recover has the node at addr recover its cluster.
func (c Client) Recover(ctx context.Context, addr string, r Recover) (Founded, error) {
	return post[Founded](ctx, c, addr, "/v1/recover", r)
}

// A MoveCoordinator makes a node a coordinator in the place of another.
type MoveCoordinator struct {
	From string `json:"from"` // a name or an address
	To   string `json:"to"`   // the address of a node that has joined
	// Stopped are given up once the move is over, if they are keepers: see GiveUp.
	Stopped []string `json:"stopped,omitempty"`
}

// MoveCoordinator returns the new list of coordinators, once the move is over.
func (c Client) MoveCoordinator(ctx context.Context, addr string, r MoveCoordinator) (record.Coordinators, error) {
	return post[record.Coordinators](ctx, c, addr, "/v1/coordinators/move", r)
}

// A SetSeating says whether the cluster changes its coordinators by itself.
type SetSeating struct {
	Auto bool `json:"auto"`
}

// SetSeating returns once that is saved.
func (c Client) SetSeating(ctx context.Context, addr string, r SetSeating) (record.Seating, error) {
	return post[record.Seating](ctx, c, addr, "/v1/coordinators/seating", r)
}

// A GiveUp is an operator's word that some keepers will never start from their folders again, so that others may take their places.
type GiveUp struct {
	Keepers []string `json:"keepers"` // names or addresses
}

// GiveUp returns the keepers, once that word is saved.
func (c Client) GiveUp(ctx context.Context, addr string, r GiveUp) (record.Keepers, error) {
	return post[record.Keepers](ctx, c, addr, "/v1/keepers/give-up", r)
}

// Backup returns what a new cluster needs to take this one's place.
func (c Client) Backup(ctx context.Context, addr string) (record.Backup, error) {
	return get[record.Backup](ctx, c, addr, "/v1/backup")
}

// Ready returns nil if the node at addr holds its lease, serves its shards, and votes if it should.
func (c Client) Ready(ctx context.Context, addr string) error {
	_, err := get[string](ctx, c, addr, "/readyz")
	return err
}
