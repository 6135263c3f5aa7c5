package chaos

import (
	"fmt"
	"os"
	"time"

	"rowlock/lab/proxy"
	"rowlock/lab/workload"
)

// sicken slows one node, but too little for it to lose its lease. It lasts long enough that the node's shards move away meanwhile.
func (r *run) sicken(s step) error {
	both := func(f proxy.Fault) []proxy.Fault {
		back := f
		f.From, f.To, back.From, back.To = s.host(), r.everyone(), r.everyone(), s.host()
		return []proxy.Fault{f, back}
	}
	switch s.dice.IntN(3) {
	case 0:
		percent := 2 + s.dice.IntN(7)
		return r.hold(s, fmt.Sprintf("%s loses %d%%", nodeName(s.node), percent), both(proxy.Fault{Loss: float64(percent) / 100})...)
	case 1:
		d := workload.Between(s.dice, 10*ms, 50*ms).Round(ms)
		return r.hold(s, fmt.Sprint(nodeName(s.node), "+", d), both(proxy.Fault{Delay: d})...)
	}
	return r.throttle(s)
}

// throttle stops a node for most of each period, as a CPU quota does.
func (r *run) throttle(s step) error {
	const period = 120 * ms
	stall := s
	stall.length = workload.Between(s.dice, period/2, period-10*ms).Round(ms)
	defer r.own(nodeName(s.node))()
	defer r.begin(s, fmt.Sprintf("%s stops for %v in %v", nodeName(s.node), stall.length, period))()
	for end := time.Now().Add(s.length); time.Now().Before(end) && workload.Sleep(r.ctx, period-stall.length); {
		if err := r.suspend(stall, func(sig os.Signal) error { return r.cluster.Signal(s.node, sig) }); err != nil {
			return err
		}
	}
	return nil
}
