package packaging

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// A host runs the image's files in namespaces, as a container engine would. Its containers share a network that leads nowhere else.
type host struct {
	*testing.T
	root, network string
	addresses     int
	config        struct {
		User, WorkingDir string
		Env, Entrypoint  []string
	}
}

type descriptor struct {
	Digest string
	Size   int
}

// read returns the blob, which must be as described.
func (d descriptor) read(t *testing.T, layout string) []byte {
	blob, err := os.ReadFile(filepath.Join(layout, d.path()))
	must(t, err)
	if found := (descriptor{fmt.Sprintf("sha256:%x", sha256.Sum256(blob)), len(blob)}); found != d {
		t.Fatalf("the blob %v is described as %v", found, d)
	}
	return blob
}

func (d descriptor) path() string { return "blobs/" + strings.Replace(d.Digest, ":", "/", 1) }

// newHost builds a release, and unpacks its image.
func newHost(t *testing.T, version string) *host {
	devtest.Need(t, "root, and `ip`", exec.Command("unshare", "--net", "--mount", "ip", "link").Run())
	h, dist := &host{T: t, root: t.TempDir()}, t.TempDir()
	shell(t, ".", `./build "$1" "$2"`, version, dist)
	var index struct{ Manifests []descriptor }
	must(t, json.Unmarshal([]byte(shell(t, dist, "sha256sum --quiet -c SHA256SUMS; tar -xf *.oci.tar; cat index.json")), &index))
	var manifest struct {
		Config descriptor
		Layers [1]descriptor
	}
	must(t, json.Unmarshal(index.Manifests[0].read(t, dist), &manifest))
	image := struct {
		Architecture string
		Config       any
		RootFS       struct {
			Layers [1]string `json:"diff_ids"`
		}
	}{Config: &h.config}
	must(t, json.Unmarshal(manifest.Config.read(t, dist), &image))
	layer := manifest.Layers[0]
	layer.read(t, dist)
	if sum := "sha256:" + shell(t, dist, `zcat <"$1" | sha256sum | cut -d' ' -f1`, layer.path()); sum != image.RootFS.Layers[0] || image.Architecture != runtime.GOARCH {
		t.Fatalf("an image of %s for %s is described as %+v", sum, runtime.GOARCH, image)
	}
	shell(t, h.root, `tar -xzf "$1"; chmod 755 .; install -d proc dev/shm etc/paddock; install -m644 /dev/null etc/hosts; touch dev/null`, filepath.Join(dist, layer.path()))

	holder := exec.CommandContext(t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	must(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() }) // it was killed
	h.network = fmt.Sprintf("/proc/%d/ns/net", holder.Process.Pid)
	shell(t, ".", `nsenter --net="$1" sh -ec 'ip link add pods address 02:00:00:00:00:01 up type bridge; ip address add 10.0.0.254/24 dev pods'`, h.network)
	return h
}

func (h *host) newAddress() string {
	h.addresses++
	return fmt.Sprint("10.0.0.", h.addresses)
}

// volume returns an empty folder that the image's user owns.
func (h *host) volume(parent string) string {
	dir, err := os.MkdirTemp(parent, "paddock-volume-")
	must(h.T, err)
	h.Cleanup(func() { must(h.T, os.RemoveAll(dir)) })
	shell(h.T, dir, `chown "$1" .`, h.config.User)
	return dir
}

const enter = `
mount --make-rprivate /
ip link add eth0 type veth peer name "to$address" netns "$network"
nsenter --net="$network" ip link set "to$address" master pods up
ip address add "$address/24" dev eth0
ip link set eth0 up
ip link set lo up
mount --bind -o ro "$root" "$root"
mount -t proc proc "$root/proc"
mount --bind /dev/null "$root/dev/null"
while [ "$1" != -- ]; do mount --bind -o "$3" "$1" "$root$2"; shift 3; done
exec env -i "$@"`

type mount struct{ from, to, options string }

// container returns a command that runs the image as its own user, and as the first process, on a root that it can't write to.
func (h *host) container(address string, mounts []mount, env []string, args ...string) *exec.Cmd {
	words := []string{"-ec", enter, "sh"}
	for _, m := range mounts {
		words = append(words, m.from, m.to, m.options)
	}
	user, group, _ := strings.Cut(h.config.User, ":")
	confine := []string{"unshare", "--root", h.root, "--wd", h.config.WorkingDir, "--setuid", user, "--setgid", group}
	cmd := exec.CommandContext(h.Context(), "sh", slices.Concat(words, []string{"--"}, h.config.Env, env, confine, h.config.Entrypoint, args)...)
	cmd.Env = append(os.Environ(), "address="+address, "network="+h.network, "root="+h.root)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET | syscall.CLONE_NEWPID}
	return cmd
}

// start runs a container until the test ends. If the test fails, the end of its log is shown.
func (h *host) start(name string, cmd *exec.Cmd) *exec.Cmd {
	var log strings.Builder
	cmd.Stderr = &log
	must(h.T, cmd.Start())
	h.Cleanup(func() {
		_ = cmd.Wait() // it was killed, or has been waited for
		if h.Failed() {
			h.Logf("%s:\n%s", name, log.String()[max(0, log.Len()-1500):])
		}
	})
	return cmd
}
