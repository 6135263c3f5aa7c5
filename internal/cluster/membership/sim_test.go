package membership

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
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

// The schedules make much garbage, and keep almost nothing.
func init() { debug.SetGCPercent(2000) }

// TestSeededSchedules runs the real decisions and transitions against a model of etcd, through crashes, pauses, one-way cuts,
// late messages, bad disks, moves, changes of keepers and recoveries. The steps between them are those of package coordinator, and any may be delayed.
func TestSeededSchedules(t *testing.T) {
	search(t, *seeds, 0, (*world).run)
}

func TestPlansThatComeDuringARejoin(t *testing.T) {
	search(t, *seeds/6, 0, func(w *world) {
		w.slowJoins = true
		w.run()
	})
}

// search runs that many schedules, with the given number of coordinators, or if that is 0, with any.
func search(t *testing.T, schedules, size int, run func(*world)) {
	t.Parallel()
	seen := map[string]int{}
	schedules = max(suite.Seeds(schedules), 1)
	for seed := *firstSeed; seed < *firstSeed+schedules; seed++ {
		w := newWorld(uint64(seed), size, seen)
		if *seeds == 1 {
			w.trace = t.Logf
		}
		if run(w); w.broken != "" {
			t.Fatalf("seed %d, with %d coordinators: %s", seed, w.size, w.broken)
		}
	}
	t.Logf("%d schedules had %v", schedules, seen)
}

// A group models etcd. It can commit while a majority of its voters run.
type group struct {
	name         string
	voters       []Voter
	learners     []Voter
	first, holds record.Checkpoint // their Cluster.ID is empty until it is filled
}

type machine struct {
	State
	up, started bool // its process, and its member
	away        bool // until the former coordinators return
	closed      bool // its process is about to end, and takes no more requests
	full        bool // its disk, in the schedules of full_test.go
	frozenUntil time.Duration
	busyUntil   time.Duration // its supervisor and its view of etcd stall, while its member goes on
	boots       int
	zone        string
	hasRead     bool    // through a quorum, in this process
	surveyed    []State // the last answers, which say whom else to ask
	steward     Steward
	since       time.Duration
	next        func() // what its supervisor does next; nil between decisions
	copies      []Disk
	bad         bool // its folder is old, or was emptied and may come back old, and has not caught up since
}

func (m *machine) then(next func()) { m.next = next }

type world struct {
	*rand.Rand
	now          time.Duration
	size         int
	anyDisks     bool     // many disks may be bad at once, and then no coordinator of three or five is moved
	unlucky      *machine // if set, the power often fails just as this one starts a group, and it is slow to come back
	machines     []*machine
	groups       []*group
	cuts         map[[2]*machine]time.Duration // until when the first cannot hear the second
	late         []func()                      // messages on their way
	commands     []func()                      // what each of an operator's commands does next
	attempts     int
	haste        time.Duration   // how much faster the stewards' clocks run
	emptied      bool            // more folders than the cluster can start without
	forced       bool            // there has been such a recovery, which may lose what was saved
	auto         bool            // the stewards change the seats, in the schedules of healing_test.go
	whims        bool            // and any move may begin at any time
	leftBehind   map[string]bool // the addresses that those take seats from, if not all
	nobodyLeaves bool
	slowJoins    bool         // the read before a rejoin takes a while, in which a plan may come
	lossless     bool         // no request of a plan is late by chance
	former       *former      // only in the schedules of former_test.go
	foundings    [][]*machine // the parties of each recovery

	opened  uint64 // no epoch above this has been used
	setting int    // the latest that was acknowledged

	seen   map[string]int // how often each kind of thing has happened
	broken string
	trace  func(string, ...any)
}

// newWorld returns machines that belong to no cluster yet. It takes the number of coordinators from the seed if size is 0.
func newWorld(seed uint64, size int, seen map[string]int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), cuts: map[[2]*machine]time.Duration{}, seen: seen, trace: func(string, ...any) {}}
	w.size, w.anyDisks, w.haste = cmp.Or(size, []int{1, 3, 3, 3, 5, 5}[w.IntN(6)]), w.IntN(5) == 0, time.Duration(10+w.IntN(200))
	spareKeepers := w.IntN(4)
	for i := range w.size + 3 {
		name := "n" + strconv.Itoa(i)
		m := &machine{State: State{Node: record.Node{Name: name, Addr: name, Peer: name}, Scratch: i >= w.size+spareKeepers}}
		w.machines = append(w.machines, m)
		w.boot(m)
	}
	if w.IntN(4) == 0 {
		w.unlucky = w.machines[w.IntN(w.size)]
	}
	return w
}

// found has an init succeed. Its parties are the coordinators, and perhaps all the rest.
func (w *world) found() {
	parties := w.answers(w.machines[0])[:pick(w, []int{w.size, len(w.machines)})]
	p, _ := PlanInit(w.firstRecord(parties[:w.size]), parties)
	for _, round := range p.Rounds() {
		for _, addr := range round.To {
			w.take(w.at(addr), round.Request)
		}
	}
	for _, m := range w.machines {
		w.learn(m, p.First)
	}
}

func (w *world) firstRecord(coordinators []State) record.Checkpoint {
	w.attempts++
	first := record.Checkpoint{Cluster: record.Cluster{ID: "test/" + strconv.Itoa(w.attempts), Shards: 1}, Coordinators: record.Coordinators{Version: 1}}
	for _, s := range coordinators {
		first.Coordinators.Nodes = append(first.Coordinators.Nodes, s.Node)
	}
	first.Seating = record.Seating{Auto: w.auto}.Naming(first.Coordinators.Nodes)
	return first
}

func (w *world) run() {
	w.found()
	calm := 10 + w.IntN(150) // steps between faults
	for range 4000 {
		w.step()
		if w.IntN(calm) == 0 {
			w.fault()
		}
	}
	// Then every machine comes back, and the cluster must heal with no operator, unless too many disks were lost.
	clear(w.cuts)
	w.unlucky, w.whims = nil, false
	for _, m := range w.machines {
		m.frozenUntil = 0
		if !m.up {
			w.boot(m)
		}
	}
	if *heal && !w.anyDisks && !w.emptied {
		w.heals(w.whole)
	}
}

// heals fails unless the cluster does, or has lost its group while one of three keepers has an empty folder, and another has restarted too. Then it reports false.
// So it does if the only keeper has restarted, and an absent one's folder is empty. In both cases one old folder would be enough for a loss.
func (w *world) heals(isWhole func() bool) bool {
	isEmpty := func(n record.Node) bool { return !w.at(n.Addr).Disk.Filled }
	lacksAFolder := func(c record.Checkpoint) bool {
		return slices.ContainsFunc(c.Keepers.Lists(), func(list []record.Node) bool {
			restarted := slices.DeleteFunc(slices.Clone(list), func(n record.Node) bool { return w.at(n.Addr).HasRead })
			if len(list) == 1 {
				return len(restarted) == 1 && slices.ContainsFunc(c.Keepers.Absent, isEmpty)
			}
			return len(list) == 3 && slices.ContainsFunc(list, isEmpty) && len(restarted) > 1
		})
	}
	w.runUntil("it has not healed", func() bool {
		return isWhole() || len(w.able()) == 0 && slices.ContainsFunc(w.latest(), lacksAFolder)
	})
	return w.broken == "" && isWhole()
}

func (w *world) runUntil(problem string, holds func() bool) {
	for deadline := w.now + 2*time.Minute; w.broken == "" && !holds(); w.step() {
		if w.now > deadline {
			w.fail("%s", problem)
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
	switch dice := w.IntN(24); {
	case (dice == 0 || dice == 20) && len(w.late) > 0:
		w.doOneOf(&w.late)
	case dice > 20 && len(w.commands) > 0:
		w.doOneOf(&w.commands)
	case !w.awake(m) || m.busyUntil > w.now:
	case dice == 6 && m.Serves() && w.haste > 0:
		w.chooseKeepers(m)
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
		w.survey(m, w.others(m), make([]State, 0, len(w.machines)))
	}
	if able := w.able(); len(able) > 1 && !w.former.looksLikeAPowerLoss() {
		w.fail("two groups can commit: %v", able)
	}
}

func (w *world) doOneOf(things *[]func()) {
	i := w.IntN(len(*things))
	do := (*things)[i]
	*things = slices.Delete(*things, i, i+1)
	do()
}

// set changes a machine's state, and reports whether its disk has taken that. A node starts again once it has a new ID.
func (w *world) set(m *machine, next State) bool {
	if m.full && !reflect.DeepEqual(next.Disk, m.Disk) {
		return false
	}
	id := m.Disk.Cluster.ID
	if m.State = next; id != "" && id != m.Disk.Cluster.ID {
		w.boot(m)
	}
	return true
}

// learn is Supervisor.Learn.
func (w *world) learn(m *machine, c record.Checkpoint) {
	if c.Cluster.ID != "" && !w.set(m, m.Learn(c)) {
		m.State = m.Hear(c)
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
		if id := g.holds.Cluster.ID; id != "" && id == m.Disk.Cluster.ID && w.reaches(m, g) && (w.former == nil || w.finds(m, g)) {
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
	var g *group
	for _, m := range w.machines {
		g = cmp.Or(g, w.live(m))
	}
	return g != nil && !g.holds.Coordinators.Moving() && !slices.ContainsFunc(g.holds.Coordinators.Nodes, func(n record.Node) bool {
		return !w.at(n.Addr).Serves() || w.at(n.Addr).Group != g.name
	})
}

func (w *world) boot(m *machine) {
	m.up, m.closed, m.hasRead, m.boots = true, false, false, m.boots+1
	m.State = State{Node: m.Node, Scratch: m.Scratch, Seeds: m.Seeds, Disk: m.Disk}
	w.stop(m)
}

func (w *world) stop(m *machine) {
	w.attempts++
	m.State, m.started, m.next, m.since = m.Stop(strconv.Itoa(w.attempts)), false, nil, w.now
	m.Listening, m.steward = w.former != nil, Steward{}
}

// followEtcd brings a member's view up to date, or the node's disk.
func (w *world) followEtcd(m *machine) {
	if g := w.live(m); g != nil && w.IntN(4) == 0 {
		if w.learn(m, g.holds); !m.hasRead || !m.Disk.Counts() || m.Disk.Cluster.Group != g.name {
			w.refresh(m, g)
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
	if !slices.Contains(g.voters, m.Voter()) && !slices.Contains(g.learners, m.Voter()) {
		w.stop(m)
	}
}

// refresh is Supervisor.Refresh, whose answer may be late.
func (w *world) refresh(m *machine, g *group) {
	before, c, boots := m.Known(), g.holds, m.boots
	answer := func() {
		if m.up && m.boots == boots && w.set(m, m.CatchUp(c, before)) {
			m.hasRead, m.bad = true, false
		}
	}
	if w.IntN(3) == 0 {
		w.late = append(w.late, answer)
	} else {
		answer()
	}
}

func (w *world) hearsay(m, other *machine) {
	if w.hears(m, other) && other.Disk.Cluster.ID != "" && (m.Disk.Cluster.ID == "" || w.live(m) == nil) {
		w.learn(m, other.Known().Checkpoint)
	}
}

func (w *world) others(m *machine) (others []*machine) {
	for _, n := range Consulted(m.Known().Checkpoint, m.surveyed) {
		if n.Addr != m.Node.Addr {
			others = append(others, w.at(n.Addr))
		}
	}
	w.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// answers returns the states of the machines that m hears.
func (w *world) answers(m *machine) []State {
	states := make([]State, 0, len(w.machines))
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
			answers = append(answers, left[0].State)
		}
		left = left[1:]
		if w.IntN(4) == 0 {
			m.next = func() { w.survey(m, left, answers) }
			return
		}
	}
	for _, s := range answers {
		w.learn(m, s.Known().Checkpoint)
	}
	w.set(m, m.Flush())
	m.surveyed = append(answers, m.State)
	w.act(m, Decide(m.State, answers, w.now-m.since))
}

func (w *world) act(m *machine, d Decision) {
	if d.Action == Rest || d.Action == Wait {
		return
	}
	w.trace("%v %s (%s %s, list %d) does %v %s", w.now, m.Node.Name, m.Phase, m.Group, m.Disk.Coordinators.Version, d.Action, d.Why)
	switch d.Action {
	case Join:
		if w.slowJoins {
			m.busyUntil, m.next = w.now+time.Duration(w.IntN(300))*time.Millisecond, func() { w.join(m) }
		} else {
			w.join(m)
		}
	case Propose:
		w.carry(m, d.Plan, m.then)
	case StartMember:
		if m.full || !w.set(m, m.Start()) || m.Phase != Starting {
			return
		}
		m.since = w.now
		m.next = func() {
			if w.group(m.Group) == nil {
				w.groups = append(w.groups, &group{name: m.Group, voters: slices.Clone(m.Plan.Voters)})
			}
			m.started, m.Voters = true, m.Plan.Voters
		}
		if m == w.unlucky && w.IntN(4) > 0 {
			w.powerCut()
		}
	case Vote:
		w.vote(m)
	case FinishMove:
		w.finishMove(m, m.Known().Checkpoint, m.then)
	case RemoveOld:
		if g := w.confirm(m, m.Disk.Coordinators); g != nil && g.holds.Coordinators.Moving() {
			w.remove(m, g, g.holds.Coordinators.Move.From.Peer, m.then, func() {})
		}
	case Stop:
		w.stop(m)
	}
}

// confirm is Supervisor.confirm.
func (w *world) confirm(m *machine, known record.Coordinators) *group {
	g := w.live(m)
	if g == nil || m.full {
		return nil
	}
	m.State, m.bad = m.CatchUp(g.holds, m.Known()), false
	if list := g.holds.Coordinators; list.Version != known.Version || list.Move != known.Move || !list.Has(m.Node.Addr) {
		return nil
	}
	return g
}

// remove removes the members at an address, by a request that may also arrive after its sender has gone.
func (w *world) remove(m *machine, g *group, peer string, then func(func()), next func()) {
	doomed := slices.DeleteFunc(slices.Concat(g.voters, g.learners), func(p Voter) bool { return p.Peer != peer })
	apply := func() bool {
		if !w.quorum(g, w.awake) {
			return false
		}
		isDoomed := func(p Voter) bool { return slices.Contains(doomed, p) }
		g.voters, g.learners = slices.DeleteFunc(g.voters, isDoomed), slices.DeleteFunc(g.learners, isDoomed)
		return true
	}
	w.late = append(w.late, func() { apply() })
	then(func() {
		if w.reaches(m, g) && apply() {
			then(next)
		}
	})
}

func (w *world) join(m *machine) {
	known := m.Disk.Coordinators
	g := w.confirm(m, known)
	if g == nil {
		return
	}
	if m.Seated != 0 {
		w.fail("%s removes its voter, and still counts as a survivor", m.Node.Name)
	}
	w.remove(m, g, m.Node.Peer, m.then, func() {
		m.State, m.since = m.Join(g.name), w.now
		if !w.reaches(m, g) {
			w.stop(m)
			return
		}
		g.learners = append(g.learners, m.Voter())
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
	if i := slices.Index(g.learners, m.Voter()); i >= 0 {
		g.learners, g.voters = slices.Delete(g.learners, i, i+1), append(g.voters, m.Voter())
	}
	if m.Phase == Starting && g.holds.Cluster.ID == "" {
		w.fill(g, m.Plan.First)
	}
	if slices.Contains(g.voters, m.Voter()) {
		m.next = func() { m.State = m.Vote() }
	}
}

func (w *world) fill(g *group, first record.Checkpoint) {
	w.trace("%v %s is filled: voters %v, generation %d, floor %d", w.now, g.name, g.voters, first.Cluster.Generation, first.Cluster.Floor)
	g.first, g.holds = first, first
	w.seen["groups"]++
	w.checkStart(g, w.opened, w.setting)
	w.opened = max(w.opened, record.EpochMargin)
}

// checkStart fails unless the group began above an epoch that was used, and with a setting that was acknowledged.
func (w *world) checkStart(g *group, opened uint64, setting int) {
	switch {
	case w.anyDisks, w.forced, w.former.hasReturned():
	case g.first.Cluster.Floor < opened:
		w.fail("fences fall: epochs up to %d were used, and %s starts above %d", opened, g.name, g.first.Cluster.Floor)
	case g.first.Tables["1"].Budget < setting:
		w.fail("a setting is lost: %d was acknowledged, and %s has %d", setting, g.name, g.first.Tables["1"].Budget)
	}
}

// finishMove is Supervisor.FinishMove.
func (w *world) finishMove(m *machine, known record.Checkpoint, then func(func())) {
	g := w.confirm(m, known.Coordinators)
	if g == nil || g.name != known.Cluster.Group || !g.holds.Coordinators.Moving() {
		return
	}
	list := g.holds.Coordinators
	w.remove(m, g, list.Move.From.Peer, then, func() {
		if w.reaches(m, g) && len(g.voters) >= min(w.size, 2) && g.holds.Coordinators.Version == list.Version {
			g.holds.Moved, g.holds.Coordinators = g.holds.Moved.Next(list.Move), list.Finish()
			g.holds.Revision++
			w.seen["moves"]++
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
	for _, n := range written.Keepers.All() {
		w.late = append(w.late, func() {
			if w.hears(m, w.at(n.Addr)) {
				answers = append(answers, w.at(n.Addr).State)
			}
			if Saved(written, answers) {
				w.acknowledge(g, written.Epoch+record.EpochMargin, written.Tables["1"].Budget)
			}
		})
	}
	// Most messages are quick.
	for len(w.late) > 16 {
		deliver := w.late[0]
		w.late = w.late[1:]
		deliver()
	}
}

func (w *world) acknowledge(g *group, opened uint64, setting int) {
	w.opened, w.setting = max(w.opened, opened), max(w.setting, setting)
	for _, later := range w.groups {
		if later.first.Cluster.Generation > g.first.Cluster.Generation {
			w.checkStart(later, opened, setting)
		}
	}
}

func (w *world) fault() {
	m, until := pick(w, w.machines), w.now+time.Duration(w.IntN(1500))*time.Millisecond
	switch dice := w.IntN(24); {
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
	case dice < 20:
		if !w.anyDisks {
			w.recoverAt(m, false)
		}
	case dice < 21:
		w.giveUp(m)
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
	to.Scratch = false
	w.set(to, to.CatchUp(g.holds, to.Known()))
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
	if m.Heard = nil; w.IntN(2) == 0 && w.former == nil && w.haste > 0 {
		w.spoil(m)
	}
	w.trace("%v %s crashes, and has generation %d, list %d", w.now, m.Node.Name, m.Disk.Cluster.Generation, m.Disk.Coordinators.Version)
	if w.IntN(2) == 0 {
		w.boot(m)
	}
}

// spoil gives a machine an old folder or an empty one, as far as the assumptions allow.
func (w *world) spoil(m *machine) {
	fewest := len(w.machines) // of any list that it is on
	for _, c := range w.latest() {
		for _, list := range c.Keepers.Lists() {
			if record.Among(list, m.Node.Addr) {
				fewest = min(fewest, len(list))
			}
		}
	}
	anotherIsBad := slices.ContainsFunc(w.machines, func(o *machine) bool { return o != m && o.bad })
	anotherIsEmpty := slices.ContainsFunc(w.machines, func(o *machine) bool { return o != m && !o.Disk.Filled && !o.Scratch })
	switch empty := w.IntN(3) == 0; {
	case w.anyDisks:
		m.Disk = pick(w, append(m.copies, Disk{}))
	case fewest < 3 || w.size == 1 && m == w.machines[0]:
		return
	case empty && (!anotherIsEmpty && !anotherIsBad || w.IntN(4) == 0):
		m.Disk, m.copies, w.emptied = Disk{}, nil, w.emptied || anotherIsEmpty || anotherIsBad
	case anotherIsBad:
		return
	case empty:
		m.Disk, m.bad, w.emptied = Disk{}, true, w.emptied || anotherIsEmpty
	default:
		m.Disk, m.bad = pick(w, m.copies), true
		w.emptied = w.emptied || anotherIsEmpty && !m.Disk.Filled
	}
	w.seen["bad disks"]++
}

// latest returns the records that the next group may start from: the last group's, and those in the folders.
func (w *world) latest() (records []record.Checkpoint) {
	if n := len(w.groups); n > 0 {
		records = append(records, w.groups[n-1].holds)
	}
	for _, m := range w.machines {
		if !m.bad && !m.away {
			records = append(records, m.Disk.Checkpoint)
		}
	}
	return records
}

func (a Action) String() string {
	return strings.Fields("Rest Wait Join Propose StartMember Vote FinishMove Stop RemoveOld")[a]
}
