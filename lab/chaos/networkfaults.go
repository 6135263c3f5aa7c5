package chaos

import (
	"fmt"
	"slices"
	"strings"

	"rowlock/lab/proxy"
	"rowlock/lab/workload"
)

// hold keeps faults in force for the length of the step.
func (r *run) hold(s step, what string, faults ...proxy.Fault) error {
	defer r.begin(s, what)()
	for _, f := range faults {
		defer r.network.Add(f)()
	}
	workload.Sleep(r.ctx, s.length)
	return nil
}

func apart(a, b []string) []proxy.Fault {
	return []proxy.Fault{{From: a, To: b, Block: true}, {From: b, To: a, Block: true}}
}

func (r *run) everyone() []string { return slices.Concat(r.nodeNames, r.clientNames) }

func (s step) host() []string { return []string{nodeName(s.node)} }

func (r *run) isolate(s step) error {
	return r.hold(s, nodeName(s.node), apart(s.host(), r.everyone())...)
}

// separate cuts a node off from the other nodes while clients still reach it: the classic way to get two owners.
func (r *run) separate(s step) error {
	return r.hold(s, nodeName(s.node), apart(s.host(), r.nodeNames)...)
}

// split divides nodes and clients alike into two sides.
func (r *run) split(s step) error {
	hosts := r.everyone()
	s.dice.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
	side, rest := hosts[:len(hosts)/3], hosts[len(hosts)/3:]
	return r.hold(s, strings.Join(side, ","), apart(side, rest)...)
}

func (r *run) partitionPair(s step) error {
	other := nodeName((s.node + 1 + s.dice.IntN(r.Nodes-1)) % r.Nodes)
	return r.hold(s, nodeName(s.node)+"|"+other, apart(s.host(), []string{other})...)
}

func (r *run) oneWay(s step) error {
	others, name := r.nodeNames, "nodes"
	if s.dice.IntN(2) == 0 {
		others, name = r.everyone(), "all"
	}
	way := s.dice.IntN(2)
	return r.hold(s, nodeName(s.node)+[]string{">", "<"}[way]+name, apart(s.host(), others)[way])
}

func (r *run) delay(s step) error {
	d := workload.Between(s.dice, 2*ms, 200*ms).Round(ms)
	return r.hold(s, fmt.Sprint(nodeName(s.node), "+", d),
		proxy.Fault{From: s.host(), To: r.everyone(), Delay: d}, proxy.Fault{From: r.everyone(), To: s.host(), Delay: d})
}

func (r *run) partitionClient(s step) error {
	client, nodes, name := r.clientNames[s.client:s.client+1], s.host(), nodeName(s.node)
	if s.dice.IntN(3) == 0 {
		nodes, name = r.nodeNames, "all"
	}
	both := apart(client, nodes)
	way := s.dice.IntN(3)
	return r.hold(s, client[0]+[]string{">", "<", "|"}[way]+name, [][]proxy.Fault{both[:1], both[1:], both}[way]...)
}

// loseQuorum leaves no two voters in touch.
func (r *run) loseQuorum(s step) error {
	var voters []string
	for _, i := range r.voters() {
		voters = append(voters, nodeName(i))
	}
	return r.hold(s, strings.Join(voters, "|"), proxy.Fault{From: voters, To: voters, Block: true})
}

func (r *run) cutClient(s step) error {
	return r.cut(s, r.clientNames[s.client], r.clientNames[s.client:s.client+1], r.nodeNames)
}

func (r *run) cutNode(s step) error {
	if s.dice.IntN(2) == 0 {
		return r.cut(s, "from "+nodeName(s.node), s.host(), r.nodeNames)
	}
	return r.cut(s, "to "+nodeName(s.node), r.nodeNames, s.host())
}

// cut lets requests through for a while, holds back their replies, and then resets the connections.
func (r *run) cut(s step, what string, from, to []string) error {
	defer r.network.Add(proxy.Fault{From: to, To: from, Block: true})()
	defer r.network.Cut(from, to)
	return r.hold(s, what)
}

// stallEtcd silences etcd alone, as a disk would that holds up every write. The machines stay up.
func (r *run) stallEtcd(s step) error {
	var faults []proxy.Fault
	for _, n := range r.cluster.Nodes() {
		faults = append(faults, proxy.Fault{Port: n.Listen.Etcd, Block: true}, proxy.Fault{Port: n.Listen.Peer, Block: true})
	}
	return r.hold(s, "all", faults...)
}

// losePackets loses 2% of all that the nodes send each other, and of what one of them exchanges with the clients.
func (r *run) losePackets(s step) error {
	const loss = 0.02
	return r.hold(s, nodeName(s.node), proxy.Fault{From: r.nodeNames, To: r.nodeNames, Loss: loss},
		proxy.Fault{From: s.host(), To: r.clientNames, Loss: loss}, proxy.Fault{From: r.clientNames, To: s.host(), Loss: loss})
}

// deadPort lets nothing through the port that clients use, while the node still reaches etcd.
func (r *run) deadPort(s step) error {
	return r.hold(s, nodeName(s.node), proxy.Fault{Port: r.cluster.Nodes()[s.node].Listen.Addr, Block: true})
}
