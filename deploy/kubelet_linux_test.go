package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"rowlock/lab/local/localtest"
)

// A statefulSet has the fields of a manifest that a kubelet acts on here. tools/kubernetes_test.go checks the rest.
type statefulSet struct {
	Metadata struct{ Name string }
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct {
			Spec struct {
				Grace      int `yaml:"terminationGracePeriodSeconds"`
				Containers []container
				Volumes    []struct {
					Name     string
					EmptyDir *struct{} `yaml:"emptyDir"`
					Secret   *struct{}
				}
			}
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		From        struct {
			Ref struct {
				Path string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Ports  []port
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Readiness probe `yaml:"readinessProbe"`
	Liveness  probe `yaml:"livenessProbe"`
}

type port struct {
	Name   string
	Number string `yaml:"containerPort"`
}

type probe struct {
	Get struct{ Path, Port string } `yaml:"httpGet"`
}

// A kubelet runs each pod's own command line as a local process, at a new loopback address each time. The process is confined to a
// folder that has only what the Dockerfile's image has and the pod's volumes, and can write only to those. A hosts file stands in for DNS.
type kubelet struct {
	*testing.T
	dir, binary, secret string
	user                int
	entrypoint          string
	pods                []*pod

	mu     sync.Mutex
	subnet string
	hosts  map[string]string
	lastIP int
}

type pod struct {
	container
	set              *statefulSet
	name, host, root string
	ip               string
	process          *exec.Cmd
}

const namespace = "rowlock"

func newKubelet(t *testing.T) *kubelet {
	k := &kubelet{T: t, dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250)), hosts: map[string]string{}}
	dockerfile, err := os.ReadFile("../Dockerfile")
	check(t, err)
	line := func(pattern string) string {
		return regexp.MustCompile(`(?m)^` + pattern + `$`).FindStringSubmatch(string(dockerfile))[1]
	}
	k.binary, k.entrypoint = filepath.Join(k.dir, "rowlock"), line(`ENTRYPOINT \["(.*)"\]`)
	fmt.Sscan(line(`USER (\d+):\d+`), &k.user)
	build := exec.Command("sh", "-c", strings.Replace(line(`RUN (.*go build.*)`), line(`COPY --from=build (\S+) `+k.entrypoint), k.binary, 1))
	build.Dir, build.Stderr = "..", t.Output()
	check(t, build.Run())

	for _, path := range []string{"kubernetes/coordinators.yaml", "kubernetes/owners.yaml"} {
		var set statefulSet
		text, err := os.ReadFile(path)
		check(t, errors.Join(err, yaml.Unmarshal(text, &set))) // its first document
		for i := range set.Spec.Replicas {
			name := fmt.Sprint(set.Metadata.Name, "-", i)
			k.pods = append(k.pods, &pod{container: set.Spec.Template.Spec.Containers[0], set: &set, name: name,
				host: name + "." + set.Spec.ServiceName + "." + namespace + ".svc", root: filepath.Join(k.dir, name)})
		}
	}
	check(t, os.WriteFile(filepath.Join(k.dir, "hosts"), nil, 0o644))
	t.Cleanup(func() {
		for _, p := range k.pods {
			if p.process != nil && p.process.Process.Kill() == nil {
				p.process.Wait()
			}
			if log, _ := os.ReadFile(p.root + ".log"); t.Failed() {
				t.Logf("%s:\n%s", p.name, log[max(0, len(log)-3000):])
			}
			k.setFolders(p.root, 0o755)
		}
	})
	return k
}

func (k *kubelet) setFolders(root string, mode fs.FileMode) {
	filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			os.Chmod(path, mode)
		}
		return nil
	})
}

// layOut makes a pod's files, or for one that starts again empties its emptyDirs.
func (k *kubelet) layOut(p *pod) {
	if _, err := os.Stat(p.root); err != nil {
		check(k.T, os.MkdirAll(p.root+"/etc", 0o755))
		check(k.T, errors.Join(os.Link(k.binary, p.root+k.entrypoint), os.Link(k.dir+"/hosts", p.root+"/etc/hosts")))
		for _, m := range p.Mounts {
			check(k.T, os.MkdirAll(p.root+m.Path, 0o755))
			if _, secret := p.kindOf(m.Name); secret {
				check(k.T, os.CopyFS(p.root+m.Path, os.DirFS(k.secret)))
			}
		}
		k.setFolders(p.root, 0o555)
	}
	for _, m := range p.Mounts {
		empty, secret := p.kindOf(m.Name)
		if !secret {
			check(k.T, os.Chmod(p.root+m.Path, 0o755))
		}
		old, _ := filepath.Glob(p.root + m.Path + "/*")
		for i := 0; empty && i < len(old); i++ {
			check(k.T, os.RemoveAll(old[i]))
		}
	}
}

func (p *pod) kindOf(volume string) (empty, secret bool) {
	for _, v := range p.set.Spec.Template.Spec.Volumes {
		if v.Name == volume {
			return v.EmptyDir != nil, v.Secret != nil
		}
	}
	return false, false // a claim
}

func (k *kubelet) start(p *pod) {
	k.layOut(p)
	k.mu.Lock()
	k.lastIP++
	p.ip = fmt.Sprint(k.subnet, k.lastIP)
	k.hosts[p.host] = p.ip
	var hosts string
	for host, ip := range k.hosts {
		hosts += fmt.Sprintf("%-15s %s\n", ip, host)
	}
	k.mu.Unlock()
	// The file never shrinks, and is not truncated, so nobody reads it empty.
	file, err := os.OpenFile(k.dir+"/hosts", os.O_WRONLY, 0)
	check(k.T, err)
	_, err = file.WriteString(hosts)
	check(k.T, errors.Join(err, file.Close()))

	log, err := os.OpenFile(p.root+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	check(k.T, err)
	defer log.Close()
	p.process = k.command(p, p.Args...)
	p.process.Stdout, p.process.Stderr = log, log
	if err := p.process.Start(); err != nil {
		p.process = nil
		localtest.Missing(k.T, fmt.Sprint("this test needs user namespaces: ", err))
	}
}

// command is also what "kubectl exec" would run.
func (k *kubelet) command(p *pod, args ...string) *exec.Cmd {
	fields := map[string]string{"metadata.name": p.name, "metadata.namespace": namespace, "status.podIP": p.ip,
		"spec.nodeName": "machine-of-" + p.name, "metadata.labels['topology.kubernetes.io/zone']": "zone-" + p.name[len(p.name)-1:]}
	cmd := &exec.Cmd{Path: k.entrypoint, Args: []string{k.entrypoint}, Dir: "/"}
	var known []string
	for _, v := range p.Env {
		value := fields[v.From.Ref.Path] + strings.NewReplacer(known...).Replace(v.Value)
		known, cmd.Env = append(known, "$("+v.Name+")", value), append(cmd.Env, v.Name+"="+value)
	}
	for _, arg := range args {
		cmd.Args = append(cmd.Args, strings.NewReplacer(known...).Replace(arg))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: p.root, Cloneflags: syscall.CLONE_NEWUSER, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: k.user, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: k.user, HostID: os.Getgid(), Size: 1}}}
	return cmd
}

// stop is what an eviction or an update does.
func (k *kubelet) stop(p *pod) {
	check(k.T, p.process.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(time.Duration(p.set.Spec.Template.Spec.Grace)*time.Second, func() { p.process.Process.Kill() }).Stop()
	check(k.T, p.process.Wait())
}

// probe returns the status of a request without a certificate, or 0.
func (k *kubelet) probe(p *pod, pr probe) int {
	i := slices.IndexFunc(p.Ports, func(named port) bool { return named.Name == pr.Get.Port })
	resp, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + net.JoinHostPort(p.ip, p.Ports[i].Number) + pr.Get.Path)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

// dial is how a client in another pod would connect.
func (k *kubelet) dial(ctx context.Context, addr string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(addr)
	k.mu.Lock()
	ip := k.hosts[host]
	k.mu.Unlock()
	return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
}
