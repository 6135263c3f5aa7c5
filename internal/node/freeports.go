package node

import (
	"errors"
	"net"
)

// freePorts has the listeners that the system has chosen, by port. They stay open until the node takes them, or another process could.
type freePorts map[string]net.Listener

// choosePorts fills in Listen if its Addr has port 0.
func (c *Config) choosePorts() error {
	host, port, _ := net.SplitHostPort(c.Listen.Addr)
	if port != "0" {
		return nil
	} else if !c.Single {
		return errors.New("other nodes must find this one again, so only a cluster by itself (--single) may listen on port 0")
	}
	c.Listen.Addr = ""
	for _, addr := range c.Listen.all() {
		if *addr == "" {
			l, err := listen(net.JoinHostPort(host, "0"))
			if err != nil {
				return err
			}
			_, port, _ = net.SplitHostPort(l.Addr().String())
			*addr, c.chosen[port] = net.JoinHostPort(host, port), l
		}
	}
	return nil
}

func (f freePorts) listen(addr string) (net.Listener, error) {
	_, port, _ := net.SplitHostPort(addr)
	if l := f[port]; l != nil {
		delete(f, port)
		return l, nil
	}
	return listen(addr)
}

func (f freePorts) close() {
	for _, l := range f {
		l.Close()
	}
}
