package membership

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/lab/suite"
)

var (
	seeds     = flag.Int("seeds", 3000, "how many schedules to run")
	heal      = flag.Bool("heal", true, "require that each schedule ends in a whole cluster")
	firstSeed = flag.Int("first", 0, "the seed of the first; with -seeds 1 and -v it is traced")
)

// TestSeededSchedules runs the real decisions and transitions against a model of etcd, through crashes, pauses, one-way cuts,
// late messages, bad disks and moves. The steps between them are those of package coordinator, and any may be delayed.
func TestSeededSchedules(t *testing.T) {
	var groups, moves, badDisks int
	schedules := suite.Seeds(*seeds)
	for seed := *firstSeed; seed < *firstSeed+schedules; seed++ {
		w := newWorld(uint64(seed))
		if *seeds == 1 {
			w.trace = t.Logf
		}
		w.run()
		if w.broken != "" {
			t.Fatalf("seed %d, with %d coordinators: %s", seed, w.size, w.broken)
		}
		groups, moves, badDisks = groups+len(w.groups), moves+w.moves, badDisks+w.badDisks
	}
	t.Logf("%d schedules had %d raft groups, %d moves and %d bad disks", schedules, groups, moves, badDisks)
}

// A group models etcd. It can commit while a majority of its voters run.
type group struct {
	name     string
	voters   []Party
	learners []Party
	holds    record.Checkpoint // its Cluster.ID is empty until it is filled
}

type machine struct {
	State
	up, started bool // its process, and its member
	away        bool // until the former coordinators return
	full        bool // its disk, in the schedules of full_test.go
	frozenUntil time.Duration
	busyUntil   time.Duration // its supervisor and its view of etcd stall, while its member goes on
	oldRelease  bool          // in the schedules of silent_test.go
	since       time.Duration
	next        func() // what its supervisor does next; nil between decisions
	copies      []Disk
	lost        *Disk // what it had before its disk went bad, until that is made good
}

type world struct {
	*rand.Rand
	now      time.Duration
	size     int
	anyDisks bool     // many disks may be bad at once, and then no coordinator of three or five is moved
	unlucky  *machine // if set, the power often fails just as this one starts a group, and it is slow to come back
	machines []*machine
	groups   []*group
	cuts     map[[2]*machine]time.Duration // until when the first cannot hear the second
	late     []func()                      // messages on their way
	attempts int
	former   *former // only in the schedules of former_test.go

	opened  uint64 // no epoch above this has been used
	setting int    // the latest that was acknowledged

	moves, badDisks int
	broken          string
	trace           func(string, ...any)
}

func newWorld(seed uint64) *world { return newWorldOf(seed, 0) }

// newWorldOf takes the number of coordinators from the seed if size is 0.
func newWorldOf(seed uint64, size int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), cuts: map[[2]*machine]time.Duration{}, trace: func(string, ...any) {}}
	w.size, w.anyDisks = []int{1, 3, 3, 5, 5, 5}[w.IntN(6)], w.IntN(4) == 0
	w.size = cmp.Or(size, w.size)
	first := record.Checkpoint{Cluster: record.Cluster{ID: "test/1"}, Coordinators: record.Coordinators{Version: 1}}
	for i := range w.size + 3 {
		name := "n" + strconv.Itoa(i)
		m := &machine{State: State{Node: record.Node{Name: name, Addr: name, Peer: name}}}
		w.machines = append(w.machines, m)
		if i < w.size {
			first.Coordinators.Nodes = append(first.Coordinators.Nodes, m.Node)
		}
	}
	for _, m := range w.machines {
		w.boot(m)
		m.State, _ = m.Init(first)
	}
	if w.IntN(4) == 0 {
		w.unlucky = w.machines[w.IntN(w.size)]
	}
	return w
}

func (w *world) run() {
	calm := 10 + w.IntN(150) // steps between faults
	for range 4000 {
		w.step()
		if w.IntN(calm) == 0 {
			w.fault()
		}
	}
	// Then every machine comes back, and the cluster must heal with no operator, unless too many disks were lost.
	clear(w.cuts)
	w.unlucky = nil
	for _, m := range w.machines {
		m.frozenUntil = 0
		if !m.up {
			w.boot(m)
		}
	}
	for deadline := w.now + 10*time.Minute; *heal && !w.anyDisks && w.broken == "" && !w.whole(); w.step() {
		if w.now > deadline {
			w.fail("it has not healed")
		}
	}
}

func (w *world) fail(format string, args ...any) {
	if w.broken == "" {
		w.broken = fmt.Sprintf(format, args...)
		w.trace("%v BROKEN: %s", w.now, w.broken)
	}
}

func pick[T any](w *world, among []T) T { return among[w.IntN(len(among))] }

func (w *world) step() {
	w.now += time.Millisecond
	m := pick(w, w.machines)
	if m.full {
		defer w.failToSave(m, m.Disk) // a step changes no other machine's
	}
	switch dice := w.IntN(20); {
	case dice == 0 && len(w.late) > 0:
		i := w.IntN(len(w.late))
		deliver := w.late[i]
		w.late = slices.Delete(w.late, i, i+1)
		deliver()
	case !w.awake(m) || m.busyUntil > w.now:
	case dice == 1 && w.former.hasReturned():
	case dice == 1:
		w.write(m)
	case dice == 2:
		w.hearsay(m, pick(w, w.machines))
	case dice == 3 && w.former != nil:
		w.canvass(m)
	case dice < 6:
		w.followEtcd(m)
	case m.next != nil:
		next := m.next
		m.next = nil
		next()
	case !m.Settled():
		w.survey(m, w.others(m), nil)
	}
	if able := w.able(); len(able) > 1 && !w.former.looksLikeAPowerLoss() {
		w.fail("two groups can commit: %v", able)
	}
}

// able names the groups that can commit.
func (w *world) able() (names []string) {
	for _, g := range w.groups {
		if w.quorum(g, func(*machine) bool { return true }) {
			names = append(names, g.name)
		}
	}
	return names
}

func (w *world) awake(m *machine) bool { return m.up && !m.away && m.frozenUntil <= w.now }

func (w *world) hears(m, other *machine) bool {
	return w.awake(other) && w.cuts[[2]*machine{m, other}] <= w.now
}

func (w *world) at(addr string) *machine { return w.machines[addr[1]-'0'] }

func (w *world) quorum(g *group, counts func(*machine) bool) bool {
	running := 0
	for _, p := range g.voters {
		if m := w.at(p.Peer); m.started && m.Attempt == p.Attempt && counts(m) {
			running++
		}
	}
	return running > len(g.voters)/2
}

// reaches reports whether g has a quorum that m hears.
func (w *world) reaches(m *machine, g *group) bool {
	return w.quorum(g, func(voter *machine) bool { return w.hears(m, voter) })
}

// live returns the filled group whose quorum m reaches, or nil.
func (w *world) live(m *machine) *group {
	for _, g := range w.groups {
		if g.holds.Cluster.ID != "" && w.reaches(m, g) && (w.former == nil || w.finds(m, g)) {
			return g
		}
	}
	return nil
}

func (w *world) group(name string) *group {
	for _, g := range w.groups {
		if g.name == name {
			return g
		}
	}
	return nil
}

func (w *world) whole() bool {
	g := w.live(w.machines[0])
	return g != nil && !g.holds.Coordinators.Moving() && !slices.ContainsFunc(g.holds.Coordinators.Nodes, func(n record.Node) bool {
		return !w.at(n.Addr).Serves() || w.at(n.Addr).Group != g.name
	})
}

func (w *world) boot(m *machine) {
	m.up, m.New, m.Heard = true, false, nil
	w.stop(m)
}

func (w *world) stop(m *machine) {
	w.attempts++
	m.State, m.started, m.next, m.since = m.Stop(strconv.Itoa(w.attempts)), false, nil, w.now
	m.Listening = w.former != nil
}

// followEtcd brings a member's view up to date, or the node's disk.
func (w *world) followEtcd(m *machine) {
	if g := w.live(m); g != nil && m.Disk.Cluster.ID != "" && w.IntN(4) == 0 {
		if m.State = m.Learn(g.holds); !m.Disk.CaughtUp {
			m.State = m.CatchUp(g.holds) // a node reads from a quorum before it follows the map
		}
	}
	if !m.started {
		return
	}
	g := w.group(m.Group)
	m.HasLeader = w.reaches(m, g)
	if !m.HasLeader {
		// The voters that it knows can elect a leader for just long enough to learn of the change that followed.
		if w.reaches(m, &group{voters: m.Voters}) {
			m.Voters = slices.Clone(g.voters)
		}
		return
	}
	m.Voters = slices.Clone(g.voters)
	if m.Phase == Voting {
		m.since = w.now
	}
	if !slices.Contains(g.voters, m.Party()) && !slices.Contains(g.learners, m.Party()) {
		w.stop(m)
	}
}

func (w *world) hearsay(m, other *machine) {
	if w.hears(m, other) && other.Disk.Cluster.ID != "" && (m.Disk.Cluster.ID == "" || w.live(m) == nil) {
		m.State = m.Learn(m.reads(other.State).Known().Checkpoint)
	}
}

func (w *world) others(m *machine) (others []*machine) {
	for _, n := range m.Known().Coordinators.All() {
		if n != m.Node {
			others = append(others, w.at(n.Addr))
		}
	}
	w.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// answers returns the states of the machines that m hears.
func (w *world) answers(m *machine) (states []State) {
	for _, other := range w.machines {
		if w.hears(m, other) {
			states = append(states, other.State)
		}
	}
	return states
}

// survey gathers the answers at different times, and then decides.
func (w *world) survey(m *machine, left []*machine, answers []State) {
	for len(left) > 0 {
		if w.hears(m, left[0]) {
			answers = append(answers, m.reads(left[0].State))
		}
		left = left[1:]
		if w.IntN(4) == 0 {
			m.next = func() { w.survey(m, left, answers) }
			return
		}
	}
	for _, s := range answers {
		m.State = m.Learn(s.Known().Checkpoint)
	}
	if !m.oldRelease { // which knows nothing of rule 12, and takes any plan that names it
		m.State = m.Flush().NoteMove(answers)
	}
	w.act(m, Decide(m.State, answers, w.now-m.since))
}

func (w *world) act(m *machine, d Decision) {
	if d.Action == Rest || d.Action == Wait {
		return
	}
	w.trace("%v %s (%s %s, list %d) does %v %s", w.now, m.Node.Name, m.Phase, m.Group, m.Disk.Coordinators.Version, d.Action, d.Why)
	if m.full && w.actWithFullDisk(m, d) {
		return
	}
	switch d.Action {
	case Join:
		w.join(m)
	case Accept:
		m.State, m.since = m.Accept(d.Plan), w.now
	case Found:
		m.State, m.since = m.Found(), w.now
		m.next = func() {
			if w.group(m.Group) == nil {
				w.groups = append(w.groups, &group{name: m.Group, voters: slices.Clone(m.Plan.Parties)})
			}
			m.started, m.Voters = true, m.Plan.Parties
		}
		if m == w.unlucky && w.IntN(4) > 0 {
			w.powerCut()
		}
	case Vote:
		w.vote(m)
	case FinishMove:
		w.finishMove(m)
	case RemoveOld:
		if g := w.confirm(m, m.Disk.Coordinators); g != nil && g.holds.Coordinators.Moving() {
			w.remove(m, g, g.holds.Coordinators.Move.From.Peer, nil)
		}
	case Stop:
		w.stop(m)
	}
}

// confirm is Supervisor.confirm.
func (w *world) confirm(m *machine, known record.Coordinators) *group {
	g := w.live(m)
	if g == nil {
		return nil
	}
	m.State = m.CatchUp(g.holds)
	if list := g.holds.Coordinators; list.Version != known.Version || list.Move != known.Move || !list.Has(m.Node.Addr) {
		return nil
	}
	return g
}

// remove removes the members at an address, by a request that may also arrive after its sender has gone.
func (w *world) remove(m *machine, g *group, peer string, then func()) {
	doomed := slices.DeleteFunc(slices.Concat(g.voters, g.learners), func(p Party) bool { return p.Peer != peer })
	apply := func() bool {
		if !w.quorum(g, w.awake) {
			return false
		}
		isDoomed := func(p Party) bool { return slices.Contains(doomed, p) }
		g.voters, g.learners = slices.DeleteFunc(g.voters, isDoomed), slices.DeleteFunc(g.learners, isDoomed)
		return true
	}
	w.late = append(w.late, func() { apply() })
	m.next = func() {
		if w.reaches(m, g) && apply() {
			m.next = then
		}
	}
}

func (w *world) join(m *machine) {
	known := m.Disk.Coordinators
	g := w.confirm(m, known)
	if g == nil {
		return
	}
	w.remove(m, g, m.Node.Peer, func() {
		m.State, m.since = m.Join(g.name), w.now
		if !w.reaches(m, g) {
			w.stop(m)
			return
		}
		g.learners = append(g.learners, m.Party())
		m.next = func() {
			m.started, m.Voters = w.confirm(m, known) == g, slices.Clone(g.voters)
			if !m.started {
				w.stop(m)
			}
		}
	})
}

func (w *world) vote(m *machine) {
	g := w.group(m.Group)
	if !w.reaches(m, g) {
		return
	}
	if i := slices.Index(g.learners, m.Party()); i >= 0 {
		g.learners, g.voters = slices.Delete(g.learners, i, i+1), append(g.voters, m.Party())
	}
	if m.Phase == Founding && g.holds.Cluster.ID == "" {
		w.fill(g, m.Plan.First())
	}
	if slices.Contains(g.voters, m.Party()) {
		m.next = func() { m.State, m.lost = m.Vote(), nil }
	}
}

func (w *world) fill(g *group, first record.Checkpoint) {
	w.trace("%v %s is filled: voters %v, generation %d, floor %d", w.now, g.name, g.voters, first.Cluster.Generation, first.Cluster.Floor)
	g.holds = first
	switch {
	case w.anyDisks, w.former.hasReturned():
	case first.Cluster.Floor < w.opened:
		w.fail("fences fall: epochs up to %d were used, and %s starts above %d", w.opened, g.name, first.Cluster.Floor)
	case first.Tables["1"].Budget < w.setting:
		w.fail("a setting is lost: %d was acknowledged, and %s has %d", w.setting, g.name, first.Tables["1"].Budget)
	}
	w.opened = max(w.opened, record.EpochMargin)
}

func (w *world) finishMove(m *machine) {
	g := w.confirm(m, m.Disk.Coordinators)
	if g == nil || g.name != m.Group || !g.holds.Coordinators.Moving() {
		return
	}
	list := g.holds.Coordinators
	w.remove(m, g, list.Move.From.Peer, func() {
		if w.reaches(m, g) && len(g.voters) >= min(w.size, 2) && g.holds.Coordinators.Version == list.Version {
			g.holds.Moved, g.holds.Coordinators = AfterMove(g.holds, w.answers(m)), list.Finish()
			g.holds.Revision++
			w.moves++
		}
	})
}

// write changes a setting and the epoch, and acknowledges that if answers, which come one by one, show it to be saved.
func (w *world) write(m *machine) {
	g := w.live(m)
	if g == nil {
		return
	}
	c := &g.holds
	c.Revision, c.Epoch = c.Revision+1, max(c.Epoch, c.Cluster.Floor)+1+w.Uint64N(80)
	c.Tables = record.Tables{"1": {Budget: int(w.now)}}
	written := *c
	if w.IntN(2) == 0 { // an owner asks only about an epoch
		written.Revision, written.Tables, written.Epoch = 0, nil, c.Epoch-min(c.Epoch, record.EpochMargin/2)
	}
	var answers []State
	for _, n := range written.Coordinators.Nodes {
		w.late = append(w.late, func() {
			if w.hears(m, w.at(n.Addr)) {
				answers = append(answers, w.at(n.Addr).State)
			}
			if Saved(written, answers) {
				w.opened, w.setting = max(w.opened, written.Epoch+record.EpochMargin), max(w.setting, written.Tables["1"].Budget)
			}
		})
	}
	// Most messages are quick.
	for len(w.late) > 12 {
		deliver := w.late[0]
		w.late = w.late[1:]
		deliver()
	}
}

func (w *world) fault() {
	m, until := pick(w, w.machines), w.now+time.Duration(w.IntN(1500))*time.Millisecond
	switch dice := w.IntN(20); {
	case dice < 4:
		w.crash(m)
	case dice < 6:
		for _, m := range w.machines {
			if w.IntN(3) > 0 {
				w.crash(m)
			}
		}
	case dice < 11:
		for _, m := range w.machines {
			if !m.up && w.IntN(3) > 0 {
				w.boot(m)
			}
		}
	case dice < 13:
		m.frozenUntil = until
	case dice < 16:
		w.partition(until)
	case dice < 17 && w.unlucky != nil:
		w.powerCut()
	case dice < 17:
		w.now += time.Duration(w.IntN(12)) * time.Second // for every time limit
	case w.former != nil: // its operator makes the moves
	default:
		if g := w.live(m); g != nil && (!w.anyDisks || w.size == 1) {
			if next, err := g.holds.Coordinators.Begin(pick(w, w.machines).Node.Addr, m.Node); err == nil {
				w.begin(g, next)
			}
		}
	}
}

func (w *world) begin(g *group, next record.Coordinators) {
	w.trace("%v move %s to %s", w.now, next.Move.From.Name, next.Move.To.Name)
	// The target has joined the cluster, and a node reads from a quorum before it joins.
	to := w.at(next.Move.To.Addr)
	to.State = to.CatchUp(g.holds)
	g.holds.Coordinators = next
	g.holds.Revision++
}

func (w *world) powerCut() {
	for _, m := range w.machines {
		w.crash(m)
		if !m.up {
			w.boot(m)
		}
	}
	w.unlucky.frozenUntil = w.now + time.Duration(w.IntN(2)*w.IntN(1000))*time.Millisecond
}

func (w *world) partition(until time.Duration) {
	side, oneWay := w.Uint64()&w.Uint64(), w.IntN(4) == 0
	w.trace("%v partition %08b until %v", w.now, uint8(side), until)
	for i, a := range w.machines {
		for j, b := range w.machines {
			if side>>i&1 != side>>j&1 && (!oneWay || side>>i&1 == 0) {
				w.cuts[[2]*machine{a, b}] = until
			}
		}
	}
}

// crash ends a process, which often starts again at once, and may find that its disk has gone bad.
func (w *world) crash(m *machine) {
	w.stop(m)
	m.up, m.copies = false, append(m.copies, m.Disk)
	m.Heard = nil
	anotherIsBad := slices.ContainsFunc(w.machines, func(o *machine) bool { return o != m && o.bad() })
	if w.IntN(2) == 0 && w.former == nil && (w.anyDisks || w.size > 1 && !anotherIsBad) {
		if !m.bad() {
			m.lost = new(m.Disk)
		}
		m.lost.CaughtUp = m.lost.CaughtUp || m.Disk.CaughtUp
		m.Disk = pick(w, append(m.copies, Disk{}))
		w.badDisks++
	}
	w.trace("%v %s crashes, and has generation %d, list %d", w.now, m.Node.Name, m.Disk.Cluster.Generation, m.Disk.Coordinators.Version)
	if w.IntN(2) == 0 {
		w.boot(m)
	}
}

// bad reports whether the disk has yet to be made good: by voting again, or for a node that is no coordinator, by hearing of all that it had.
// If it had caught up, it must do so again, since it may be the target of a move of which it no longer knows.
func (m *machine) bad() bool {
	return m.lost != nil && (m.Disk.Cluster.ID == "" || m.lost.CaughtUp && !m.Disk.CaughtUp || m.lost.After(m.Disk.Checkpoint) || record.Among(m.Disk.Coordinators.All(), m.Node.Addr))
}

func (a Action) String() string {
	return strings.Fields("Rest Wait Join Accept Found Vote FinishMove Stop RemoveOld")[a]
}
