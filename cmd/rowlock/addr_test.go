package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"rowlock/internal/node/api"
)

func TestOfSeveralAddressesACommandUsesTheBestThatAnswers(t *testing.T) {
	node := func(answer http.HandlerFunc) string {
		s := httptest.NewServer(answer)
		t.Cleanup(s.Close)
		return s.Listener.Addr().String()
	}
	ready := node(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`"ok"`)) })
	// A node's refusal has a body. After an answer without one, net/http lets a cancelled request end the next on its connection.
	unready := node(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, api.ErrNotJoined.Error(), http.StatusServiceUnavailable)
	})
	silent := node(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	broken := node(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })

	for _, c := range []struct{ flag, want string }{
		{silent + "," + broken + ", " + unready + " " + ready + ",\r\n", ready},
		{broken + "," + unready, unready},
		{broken + "," + broken, broken},
	} {
		var addrs addrList
		if err := addrs.Set(c.flag); err != nil {
			t.Fatal(err)
		} else if got := addrs.choose(t.Context(), api.Client{}); got != c.want {
			t.Errorf("of %q it chose %s, not %s", c.flag, got, c.want)
		}
	}
	if new(addrList).Set(" , ") == nil {
		t.Error("a list without an address was accepted")
	}
}
