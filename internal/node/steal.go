package node

import "github.com/prometheus/procfs"

// A stealMeter follows the share of a virtual machine's time that its host gives to others. Without /proc that is 0.
type stealMeter struct {
	stolen, all float64 // in seconds, as last read
	share       float64
}

// measure returns a moving average. Nothing can be stolen from a node that has no work, so that keeps its last figure for a while.
func (m *stealMeter) measure(working bool) float64 {
	if !working {
		m.share *= 0.98
		return m.share
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	t := stat.CPUTotal
	if all := t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal; all > m.all {
		m.share += ((t.Steal-m.stolen)/(all-m.all) - m.share) / 2
		m.stolen, m.all = t.Steal, all
	}
	return m.share
}
