package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestAJSONRequestWithAFieldThatItsMessageLacksIsRefused(t *testing.T) {
	t.Parallel()
	txn := begin(t, locksAt(t, shared.Nodes()[0].HTTP), minute)
	for field, test := range map[string]struct{ method, fields string }{
		"key":   {"Lock", `"key": {"int": 1}`},
		"Table": {"Lock", `"Table": 7, "keys": [{"int": 1}]`},
		"limit": {"LockRange", `"limit": 1, "lo": {"int": 1}, "hi": {"int": 2}`},
		"ints":  {"Lock", `"ints": [1]`},
	} {
		for _, contentType := range []string{"application/json", "application/json; charset=UTF-8"} {
			request := fmt.Sprintf(`{"txn": %q, "table": %d, "mode": "EXCLUSIVE", %s}`, txn, newTable(), test.fields)
			reply := must(http.Post("http://"+shared.Nodes()[0].HTTP+"/rowlock.v1.Locks/"+test.method, contentType, strings.NewReader(request)))(t)
			body := string(must(io.ReadAll(reply.Body))(t))
			if reply.Body.Close(); !strings.Contains(body, "invalid_argument") || !strings.Contains(body, field) {
				t.Errorf("%s with %s, as %s, got %s", test.method, test.fields, contentType, body)
			}
		}
	}
}
