//go:build unix

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowlock"
)

const (
	clients    = 5 // see drawLease
	longLease  = 5 * time.Second
	lockMemory = 64 << 20
	hogsTable  = 1000
)

type node struct {
	Name, Addr, HTTP string
	PID              int
	Shards           []int
	Stats            struct {
		Txns, Waiters int
		Peak          int `json:"peak_memory"`
	}
}

type status struct {
	Ready  bool
	Moving int
	Nodes  []node
}

func (s settings) processes() []node {
	var c status
	text, _ := os.ReadFile(filepath.Join(s.dir, "cluster", "cluster.json"))
	_ = json.Unmarshal(text, &c)
	return c.Nodes
}

func (s settings) seeds() (all []string) {
	if s.addr != "" {
		return strings.Split(s.addr, ",")
	}
	for _, n := range s.processes() {
		all = append(all, n.Addr)
	}
	return all
}

// anyNode returns the address of a random node, passing over those that are down. Those are for watchNodes to judge.
func (s settings) anyNode() (addr string) {
	seeds := s.seeds()
	for _, i := range rand.Perm(len(seeds)) {
		addr = seeds[i]
		if conn, err := net.DialTimeout("tcp", addr, 200*ms); err == nil {
			conn.Close()
			break
		}
	}
	return addr
}

// certs is the folder of that holder's certificate, or nothing without TLS.
func (s settings) certs(holder string) string {
	if !s.tls {
		return ""
	}
	return filepath.Join(s.dir, "cluster", "certs", holder)
}

func (s settings) dial(ctx context.Context, options ...rowlock.Option) (*rowlock.Client, error) {
	if s.tls {
		option := rowlock.WithCerts(s.certs("client"))
		if s.client%2 == 0 {
			config, err := s.tlsConfig()
			if option = rowlock.WithTLS(config); err != nil {
				return nil, err
			}
		}
		options = append(options, option)
	}
	return rowlock.Dial(ctx, s.seeds(), options...)
}

// command runs an admin command against any node, and decodes its answer.
func (s settings) command(answer any, args ...string) error {
	out, err := exec.Command(s.binary, append(args, "--json", "--addr", s.anyNode(), "--certs", s.certs("admin"))...).Output()
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		return fmt.Errorf("%v: %s", args, exit.Stderr)
	} else if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(out, answer)
}

type clientProcess struct {
	*exec.Cmd
	input io.WriteCloser
	id    string
	lease time.Duration
}

// A conductor runs the cluster and the clients, and harms them.
type conductor struct {
	settings
	*recorder
	up      *exec.Cmd
	dice    *rand.Rand
	clients [clients]clientProcess
	started int
}

func conduct(s settings) error {
	c := &conductor{settings: s, recorder: newRecorder(s), dice: rand.New(rand.NewPCG(s.seed, 0))}
	defer func() {
		if c.up.Process != nil {
			_, _ = c.up.Process.Signal(syscall.SIGTERM), c.up.Wait()
		}
	}()
	if err := c.startCluster(); err != nil {
		return err
	}
	defer c.watchNodes(s.seeds())()
	err := s.command(nil, "table", fmt.Sprint(hogsTable), "--exact-limit", "10000000")
	for t := firstKeepingGaps; t < tables; t++ {
		err = errors.Join(err, s.command(nil, "table", fmt.Sprint(t), "--policy", "keep-gaps"))
	}
	if s.restores {
		err = errors.Join(err, s.command(nil, "backup", s.backup()))
	}
	for i := range clients {
		err = errors.Join(err, c.startClient(i))
	}
	if err == nil {
		err = c.inject()
	}
	for _, p := range c.clients {
		p.input.Close()
	}
	for _, p := range c.clients {
		err = errors.Join(err, p.Wait())
	}
	return errors.Join(err, c.leftovers())
}

func (c *conductor) startCluster() error {
	c.up = exec.Command(c.binary, "up", "--nodes", fmt.Sprint(c.nodes), "--dir", filepath.Join(c.dir, "cluster"),
		"--shards", fmt.Sprint(shards), "--budget", fmt.Sprint(budget), "--lock-memory", "64MiB", fmt.Sprint("--tls=", c.tls))
	err := c.up.Start()
	if err == nil {
		_, err = c.settle()
	}
	return err
}

// longer is the place of the client whose lease is longer than the default, but not than every fault.
const longer = 3

// drawLease gives the first client a lease that outlasts the usual faults, and two the default.
func (c *conductor) drawLease(i int) time.Duration {
	return [clients]time.Duration{longLease, ordinaryLease, ordinaryLease,
		longer: between(c.dice, ordinaryLease+ms, 4*time.Second), between(c.dice, shortestLease, ordinaryLease)}[i]
}

func (c *conductor) startClient(i int) error {
	self, _ := os.Executable()
	c.started++
	lease := c.drawLease(i)
	p := clientProcess{lease: lease, Cmd: exec.Command(self, "--lease", lease.String(), "--dir", c.dir, "--binary", c.binary, "--lie", c.settings.lie, fmt.Sprint("--crowds=", c.crowds),
		fmt.Sprint("--tls=", c.tls), fmt.Sprint("--api=", c.api), "--seed", fmt.Sprint(c.seed), "--rate", fmt.Sprint(c.rate), "--client", fmt.Sprint(c.started*clients+i))}
	p.Stderr, p.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=2")
	p.input, _ = p.StdinPipe()
	out, _ := p.StdoutPipe()
	err := p.Start()
	if err == nil {
		_, err = fmt.Fscan(out, &p.id)
	}
	c.clients[i] = p
	return err
}

// settle waits until every node is back and every shard serves.
func (c *conductor) settle() (s status, err error) {
	for start := now(); now()-start < time.Minute; time.Sleep(200 * ms) {
		if s = (status{}); len(c.seeds()) > 0 {
			err = c.command(&s, "status")
		}
		if err == nil && s.Ready && s.Moving == 0 && len(s.Nodes) == c.nodes {
			return s, nil
		}
	}
	return s, fmt.Errorf("the cluster did not recover in a minute: %+v, %v", s, err)
}

func (c *conductor) leftovers() (err error) {
	for start := now(); now()-start < 2*longLease; time.Sleep(500 * ms) {
		var s status
		if s, err = c.settle(); err != nil {
			return err
		}
		if !slices.ContainsFunc(s.Nodes, func(n node) bool { return n.Stats.Txns+n.Stats.Waiters > 0 }) {
			return nil
		}
		err = fmt.Errorf("locks are left over: %+v", s.Nodes)
	}
	return err
}

// faults are dealt like cards, so that a run has as many of each. Those up to "hog" may abort nobody.
var faults = []string{"drain", "term-node", "short-cut", "short-deaf", "short-mute", "pause-long-lease", "hog",
	"kill-node", "pause-node", "empty-disk", "old-disk", "kill-all", "pause-client", "kill-client", "long-cut", "long-deaf", "long-mute", "past-lease", "several"}

func (c *conductor) inject() error {
	chosen := regexp.MustCompile(c.faults)
	deck := slices.Clone(faults)
	if c.restores {
		deck = append(deck, "restore")
	}
	deck = slices.DeleteFunc(deck, func(f string) bool { return !chosen.MatchString(f) })
	for i, end := 0, now()+c.duration; now() < end; i++ {
		time.Sleep(aftermath + time.Duration(1000+c.dice.IntN(1000))*ms)
		if len(deck) == 0 {
			continue
		}
		if i%len(deck) == 0 {
			c.dice.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		s, err := c.settle()
		if err != nil {
			return err
		}
		e := &event{Op: "fault", Note: deck[i%len(deck)], From: now()}
		err = c.strike(e, e.Note, s)
		if _, unsettled := c.settle(); err != nil || unsettled != nil {
			e.Err = errors.Join(err, unsettled).Error()
		}
		if e.To = now(); c.recorder.lie != "no-fault" {
			c.write(e)
		}
		log.Printf("%-16s from %v, for %v %s", e.Note, e.From.Round(ms), (e.To - e.From).Round(ms), e.Err)
	}
	return nil
}

func pause(pid int, d time.Duration) error {
	err := syscall.Kill(pid, syscall.SIGSTOP)
	time.Sleep(d)
	return errors.Join(err, syscall.Kill(pid, syscall.SIGCONT))
}

// strike injects a fault, and notes in e whom it may abort.
func (c *conductor) strike(e *event, kind string, s status) error {
	which := c.dice.IntN(clients)
	p, d := c.clients[which], time.Duration(1000+c.dice.IntN(3000))*ms
	switch kind {
	case "short-cut", "short-deaf", "short-mute":
		return p.disturb(kind[len("short-"):], max(0, min(p.lease, ordinaryLease)-600*ms))
	case "long-cut", "long-deaf", "long-mute":
		e.Client, e.Silence = p.id, d
		return p.disturb(kind[len("long-"):], d)
	case "past-lease": // its transactions are first in doubt, and then lose their locks
		p = c.clients[[]int{0, longer, longer}[c.dice.IntN(3)]]
		e.Client, e.Silence = p.id, p.lease+between(c.dice, time.Second, 2*time.Second)
		if how := []string{"cut", "deaf", "mute", "pause"}[c.dice.IntN(4)]; how != "pause" {
			return p.disturb(how, e.Silence)
		}
		e.Note = "pause-client"
		return pause(p.Process.Pid, e.Silence)
	case "pause-long-lease":
		return pause(c.clients[0].Process.Pid, longLease-2*time.Second)
	case "pause-client":
		e.Client, e.Silence = p.id, d
		return pause(p.Process.Pid, d)
	case "kill-client":
		_, _ = p.Process.Kill(), p.Wait()
		time.Sleep(longLease)
		return c.startClient(which)
	case "hog":
		return c.hog()
	case "restore":
		return c.restore(e)
	case "several":
		e.Struck = []string{p.id, c.clients[(which+1)%clients].id}
		go func() { _ = c.clients[(which+1)%clients].disturb("deaf", d) }()
		go func() { _ = pause(p.Process.Pid, d) }()
		defer func() { e.Shards = ^keys(0) }()
		return errors.Join(c.strikeNode(e, "term-node", s, 0), c.strikeNode(e, "kill-node", s, 0), c.strikeNode(e, "pause-node", s, d))
	}
	return c.strikeNode(e, kind, s, d+time.Second)
}

func (p clientProcess) disturb(kind string, d time.Duration) error {
	_, err := fmt.Fprintln(p.input, kind, int64(d))
	time.Sleep(d)
	return err
}

func (c *conductor) strikeNode(e *event, kind string, s status, d time.Duration) error {
	all := c.processes()
	n := all[c.dice.IntN(len(all))]
	if n.PID <= 0 {
		return nil // still down
	}
	switch kind {
	case "drain":
		return errors.Join(c.command(nil, "drain", n.Name), c.command(nil, "drain", n.Name, "--undo"))
	case "term-node":
		e.Down = append(e.Down, n.Addr)
		err := syscall.Kill(n.PID, syscall.SIGTERM)
		for start := now(); e.Note == kind && syscall.Kill(n.PID, 0) == nil && now()-start < time.Minute; {
			time.Sleep(50 * ms)
		}
		return err
	}
	for _, other := range s.Nodes {
		if other.Name == n.Name || kind == "kill-all" {
			e.Shards |= of(other.Shards...)
		}
	}
	folder := filepath.Join(c.dir, "cluster", n.Name)
	switch kind {
	case "pause-node":
		e.Via = n.Addr
		return pause(n.PID, d)
	case "kill-all":
		all = slices.DeleteFunc(all, func(n node) bool { return n.PID <= 0 })
	case "old-disk", "empty-disk":
		_ = syscall.Kill(n.PID, syscall.SIGSTOP)
		_ = exec.Command("cp", "-a", folder, folder+".new").Run() // os.CopyFS stops at the sockets of a node with TLS
		if kind == "old-disk" {
			_ = syscall.Kill(n.PID, syscall.SIGCONT)
			time.Sleep(time.Second)
			_ = syscall.Kill(n.PID, syscall.SIGSTOP)
		}
		if _ = os.RemoveAll(folder); kind == "old-disk" {
			_ = os.Rename(folder+".new", folder)
		}
		_ = os.RemoveAll(folder + ".new")
		fallthrough
	default:
		all = []node{n}
	}
	for _, n := range all {
		e.Down = append(e.Down, n.Addr)
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
	}
	time.Sleep(500 * ms)
	return nil
}

// hog fills a node's lock memory, and keeps it full for a second. Short transactions must not notice (rule 11).
func (c *conductor) hog() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	conn, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	t, key, batch := conn.Begin(), make([]byte, 1024), make([]rowlock.Key, 200)
	for n := uint64(0); err == nil && n*1024 < 2*lockMemory; {
		for i := range batch {
			n++
			binary.BigEndian.PutUint64(key, n)
			batch[i] = rowlock.Bytes(key)
		}
		_, err = t.Lock(ctx, hogsTable, rowlock.Shared, batch...)
	}
	if !errors.Is(err, rowlock.ErrLimit) {
		return fmt.Errorf("asking for twice the lock memory: %v", err)
	}
	time.Sleep(time.Second)
	s, err := c.settle()
	if slices.ContainsFunc(s.Nodes, func(n node) bool { return n.Stats.Peak > lockMemory }) {
		return fmt.Errorf("over the lock memory: %+v", s.Nodes)
	}
	return errors.Join(err, t.Validate(ctx), t.Release(ctx))
}
