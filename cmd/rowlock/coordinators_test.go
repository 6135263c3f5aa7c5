package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local/localtest"
)

// A recovery that is not forced keeps the cluster's ID. So a quorum under that ID may be that of another, which has halted its group.
func TestRecoverSucceedsOnlyIfItsOwnCoordinatorsHaveTheQuorum(t *testing.T) {
	n1, n2 := record.Node{Name: "n1", Addr: "10.0.0.1:7400"}, record.Node{Name: "n2", Addr: "10.0.0.2:7400"}
	for _, c := range []struct {
		name           string
		serving, named record.Node
		want           string
	}{
		{"its own, which has changed its seats", n2, n1, "has a quorum, and its epochs"},
		{"its own", n1, n1, "has a quorum, and its epochs"},
		{"another's", n2, n2, "another command has made its coordinators n2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			answers := map[string]any{
				"/v1/moment":  api.Moment{},
				"/v1/recover": api.Founded{Cluster: "ledger/A", Coordinators: []record.Node{n1}},
				"/v1/status": api.Status{Cluster: "ledger/A", Quorum: true, Coordinators: record.Coordinators{Nodes: []record.Node{c.serving}},
					Seating: record.Seating{Named: []record.Node{c.named}}},
			}
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_ = json.NewEncoder(w).Encode(answers[r.URL.Path])
			}))
			defer node.Close()
			out, err := exec.Command(localtest.Binary(t), "recover", node.Listener.Addr().String(), "--timeout", "10s").CombinedOutput()
			if (err == nil) != (c.named == n1) || !strings.Contains(string(out), c.want) {
				t.Errorf("it ended with %v, and said %q", err, out)
			}
		})
	}
}
