//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// This file builds the network of namespaces, and its filters.

func shell(input string, args ...string) {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %v: %s", args, err, out))
	}
}

func (w *world) network() {
	must(0, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	must(0, syscall.Mount("proc", "/proc", "proc", 0, ""))
	must(0, os.MkdirAll("/run/netns", 0o755))
	must(0, syscall.Mount("tmpfs", "/run/netns", "tmpfs", 0, "")) // so the namespaces go when this process does
	must(0, os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	shell("", "ip", "route", "add", "blackhole", "10.88.0.0/16")
	add := func(name string, subnet int) *host {
		h := &host{name: name, ip: fmt.Sprintf("10.88.%d.2", subnet)}
		h.boot()
		return h
	}
	for i := range w.sc.nodes {
		w.nodes = append(w.nodes, add(fmt.Sprint("n", i), 10+i))
	}
	for i := range w.sc.clients {
		w.procs = append(w.procs, add(fmt.Sprint("c", i), 100+i))
	}
	if w.sc.etcd {
		w.etcd = add("etcd", 200)
	}
	if w.sc.delay[1] != 0 {
		w.slowNetwork()
	}
	for _, h := range w.nodes {
		if w.sc.balancers {
			h.balancer = newBalancer(h)
		}
		if w.sc.smallDisks {
			must(0, os.MkdirAll(filepath.Dir(w.folder(h)), 0o755))
			must(0, syscall.Mount("tmpfs", filepath.Dir(w.folder(h)), "tmpfs", 0, "size=400m"))
		}
	}
}

func (h *host) boot() {
	ns, router := "outside-"+h.name, strings.TrimSuffix(h.ip, "2")+"1"
	shell(fmt.Sprintf("netns add %[1]s\nlink add %[2]s type veth peer name eth0 netns %[1]s\naddr add %[3]s/24 dev %[2]s\nlink set %[2]s up\n", ns, "to-"+h.name, router), "ip", "-b", "-")
	shell(fmt.Sprintf("link set lo up\naddr add %s/24 dev eth0\nlink set eth0 up\nroute add default via %s\n", h.ip, router), "ip", "-n", ns, "-b", "-")
}

// powerOff ends a host without a word on any of its connections. After boot it has forgotten them.
func (h *host) powerOff() {
	shell("", "ip", "link", "set", "to-"+h.name, "down")
	kill(h)
	shell(fmt.Sprintf("link del to-%[1]s\nnetns del outside-%[1]s\n", h.name), "ip", "-b", "-")
}

// filter replaces the rules for packets between hosts.
func (w *world) filter(rules ...string) {
	shell("flush ruleset\ntable ip faults { chain forward { type filter hook forward priority 0\niifname slow accept\n"+strings.Join(slices.Concat(w.standing, rules), "\n")+"\n}\n}\n", "nft", "-f", "-")
}

func set(hosts ...*host) string {
	var ips []string
	for _, h := range hosts {
		ips = append(ips, h.ip)
	}
	return "{ " + strings.Join(ips, ", ") + " }"
}
