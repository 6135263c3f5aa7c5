//go:build linux

package main

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
)

// This file judges what the operator saw: settings, kills and the rate.

// checkSettings takes each setting for a register. A write that failed may take effect at any later time.
func checkSettings() {
	writes := map[string][]Access{}
	for _, a := range rec.Settings {
		if a.Write {
			writes[a.Name] = append(writes[a.Name], a)
		}
	}
	possible := func(name string, value, t0, t1 int64) (ok bool, last Access) {
		all := writes[name]
		i := sort.Search(len(all), func(i int) bool { return all[i].T1 >= t0 })
		for i--; i >= 0 && !all[i].OK; i-- {
		}
		for j, a := range all {
			ok = ok || a.Value == value && a.T0 <= t1 && (j >= i || !a.OK)
		}
		if i < 0 {
			return true, last
		}
		return ok, all[i]
	}
	for _, a := range rec.Settings {
		if !a.Write {
			ok, last := possible(a.Name, a.Value, a.T0, a.T1)
			verdict.judge(77, !ok, "an older value was read", fmt.Sprintf("%s said at %s..%s that %s is %d, but %s had confirmed %d at %s", a.Node, at(a.T0), at(a.T1), a.Name, a.Value,
				last.Node, last.Value, at(last.T1)), during{last.T0, a.T1})
		}
	}
	for _, b := range budgets {
		// A budget that is lowered while the probe runs is found at the count that it had reached.
		name := strconv.FormatInt(b.table, 10)
		ok, last := possible(name, b.value, b.t.began-2*sec, b.at)
		ok = ok || slices.ContainsFunc(writes[name], func(a Access) bool {
			return a.Value < b.value && a.T0 < b.at && a.T1 > b.t.began-2*sec && a.Value < last.Value
		})
		if !ok && disturbed(b.t.began-2*sec, b.at) && b.value != 10000 {
			excuse(78)
		} else {
			verdict.judge(78, !ok, "an owner applied another budget", fmt.Sprintf("%d at %s, but %d was confirmed at %s", b.value, at(b.at), last.Value, at(last.T1)), during{last.T0, b.at}, b.t)
		}
	}
}

func checkKills() {
	for _, k := range rec.Kills {
		t := byID[k.ID]
		if t == nil {
			continue
		}
		calm := !disturbed(k.T0, k.T1)
		holds := slices.ContainsFunc(t.claims, func(c *claim) bool { return c.from != 0 && c.from < k.T0 && c.held > k.T1 })
		switch {
		case k.OK && holds:
			verdict.judge(88, true, "it said killed, but the locks were still vouched for", during{k.T0, k.T1}, t)
		case !calm:
			excuse(88)
		default:
			verdict.judge(88, k.T1-k.T0 > 5500*ms || !k.OK && holds, "it failed or took too long", during{k.T0, k.T1}, t)
		}
	}
}

// checkRate compares each client's commits in the last three seconds with those before the first fault.
func checkRate() {
	commits, before, latest := map[int]int{}, map[int]float64{}, map[int]int{}
	for life, spec := range rec.Clients {
		latest[spec.Proc] = life
	}
	for _, t := range txns {
		if t.Kind == "short" && t.committed() && t.release.T0 > rec.Stop-3*sec && t.release.T0 <= rec.Stop {
			commits[t.life]++
		} else if t.Kind == "short" && t.committed() && t.release.T0 > rec.Load && t.release.T0 <= rec.Load+2*sec {
			before[rec.Clients[t.life].Proc] += 0.5
		}
	}
	for _, life := range latest {
		if spec := rec.Clients[life]; slices.Contains(spec.Loads, "short") && rec.Stop != 0 && !flooded() {
			rate := float64(commits[life]) / 3
			if rate < before[spec.Proc]/2 && slices.ContainsFunc(rec.Lag, func(l [2]int64) bool { return l[0] > rec.Stop-5*sec && l[0] < rec.Stop && l[1] > ms }) {
				excuse(21)
				continue
			}
			verdict.judge(21, rate < before[spec.Proc]/2 && !starved(rec.Stop-4*sec, rec.Stop, 0), "slow", fmt.Sprintf("c%d committed %.0f a second, against %.0f before the faults, from %s to %s", spec.Proc, rate, before[spec.Proc],
				at(rec.Stop-3*sec), at(rec.Stop)), "\n    begun/committed in each second: ", series(life), during{rec.Stop - 10*sec, rec.Stop})
		}
	}
}

func series(life int) (s string) {
	counts := make([][2]int, (rec.End-rec.Epoch)/sec+1)
	for _, t := range txns {
		if t.life == life && t.Kind == "short" {
			if counts[(t.began-rec.Epoch)/sec][0]++; t.committed() {
				counts[(t.release.T0-rec.Epoch)/sec][1]++
			}
		}
	}
	for _, c := range counts {
		s += fmt.Sprintf("%d/%d ", c[0], c[1])
	}
	return s
}
