package local

import (
	"path/filepath"
	"time"

	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
)

// Authority returns the CA of a cluster with Config.TLS.
func (c *Cluster) Authority() certs.Authority { return certs.Authority{Dir: c.path("certs")} }

// Certs returns the folder of "admin", "client" or a node, by its name. Without Config.TLS it is empty.
func (c *Cluster) Certs(name string) string {
	if !c.cfg.TLS {
		return ""
	}
	return filepath.Join(c.Authority().Dir, name)
}

// Issue renews every certificate of the cluster, from its latest CA.
func (c *Cluster) Issue() error {
	issue := func(role certs.Role, name string, hosts ...string) error {
		return c.Authority().Issue(c.Certs(name), certs.Identity{Role: role, Name: name}, 365*24*time.Hour, hosts...)
	}
	for i, n := range c.Nodes() {
		hosts := []string{"localhost", loopback}
		if c.cfg.Host != nil {
			hosts = append(hosts, c.cfg.Host(i))
		}
		if err := issue(certs.Node, n.Name, hosts...); err != nil {
			return err
		}
	}
	if err := issue(certs.Client, "client"); err != nil {
		return err
	}
	return issue(certs.Admin, "admin")
}

// secure gives everyone a certificate. A resumed cluster keeps its CA.
func (c *Cluster) secure() (err error) {
	if !c.cfg.TLS {
		return nil
	}
	if !c.Authority().Exists() {
		err = c.Authority().Create()
	}
	if err == nil {
		err = c.Issue()
	}
	if err == nil {
		c.cfg.API, err = api.NewClient(c.Certs("admin"))
	}
	return err
}
