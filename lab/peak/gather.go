package peak

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// sendFor outlasts the silence of a generator's zone.
const sendFor = 5 * time.Minute

// Gather keeps the files that generators send, in a folder for each day that is named for its start in Unix seconds.
// A history is too large to be checked anywhere but beside the machines that wrote it.
func Gather(dir *os.Root) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /{day}/{file}", func(w http.ResponseWriter, r *http.Request) {
		if err := keep(dir, r.PathValue("day"), r.PathValue("file"), r.Body); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	return mux
}

// keep gives a file its name only once it is whole.
func keep(dir *os.Root, day, name string, content io.Reader) error {
	if err := dir.MkdirAll(day, 0o755); err != nil {
		return err
	}
	path := filepath.Join(day, name)
	file, err := dir.Create(path + ".part")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err = cmp.Or(err, file.Close()); err != nil {
		return err
	}
	return dir.Rename(path+".part", path)
}

// Send sends g's files to the Gather at addr. It begins once that can no longer slow another generator's bystanders.
func (g Generator) Send(ctx context.Context, addr string) error {
	workload.Sleep(ctx, time.Until(g.Start.Add(g.Duration+commitLimit)))
	ctx, cancel := context.WithTimeout(ctx, sendFor)
	defer cancel()
	for _, path := range []string{g.path(history.Suffix), g.path(tallySuffix)} {
		url := fmt.Sprintf("http://%s/%d/%s", addr, g.Start.Unix(), filepath.Base(path))
		for err := put(ctx, url, path); err != nil; err = put(ctx, url, path) {
			if !workload.Sleep(ctx, time.Second) {
				return fmt.Errorf("sending %s: %w", path, err)
			}
		}
	}
	return nil
}

func put(ctx context.Context, url, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, file)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, why)
	}
	return nil
}
