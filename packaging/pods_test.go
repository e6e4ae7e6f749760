package packaging

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"sigs.k8s.io/yaml"
)

// An object has the fields of a manifest that decide how its processes run.
type object struct {
	Kind     string
	Metadata named
	Spec     struct {
		Replicas    int
		ServiceName string
		Selector    map[string]any
		Template    struct {
			Metadata struct{ Labels map[string]string }
			Spec     podSpec
		}
		VolumeClaimTemplates []struct{ Metadata named }
	}
}

type named struct{ Name string }

type podSpec struct {
	Containers [1]struct {
		Args    []string
		EnvFrom []struct{ ConfigMapRef, SecretRef named }
		Env     []struct {
			Name      string
			ValueFrom struct{ FieldRef struct{ FieldPath string } }
		}
		VolumeMounts []struct {
			Name, MountPath string
			ReadOnly        bool
		}
		StartupProbe, LivenessProbe, ReadinessProbe *probe
	}
	Volumes []struct {
		Name     string
		Secret   *struct{ SecretName string }
		EmptyDir struct{ Medium string }
	}
}

type probe struct {
	HTTPGet, TCPSocket struct {
		Path string
		Port int
	}
}

// A namespace stands in for Kubernetes, as far as it takes to start the pods that the manifests describe.
type namespace struct {
	*host
	variables map[string][]string // of each ConfigMap or Secret that pods read as such
	secrets   map[string]string   // the folder of each Secret that they mount
	services  []object
	pods      []*pod
}

type pod struct {
	podSpec
	name, subdomain, address string
	labels, folders          map[string]string
	process                  *exec.Cmd
}

func (n *namespace) apply(file, zone string) {
	text, err := os.ReadFile(filepath.Join("kubernetes", file))
	must(n.T, err)
	for document := range strings.SplitSeq(strings.ReplaceAll(string(text), "@ZONE@", zone), "\n---\n") {
		var o object
		must(n.T, yaml.Unmarshal([]byte(document), &o))
		if o.Kind == "Service" {
			n.services = append(n.services, o)
			n.publishNames()
		}
		for i := range o.Spec.Replicas {
			p := &pod{
				podSpec: o.Spec.Template.Spec, name: fmt.Sprint(o.Metadata.Name, "-", i), subdomain: o.Spec.ServiceName,
				labels: o.Spec.Template.Metadata.Labels, folders: map[string]string{},
			}
			for _, claim := range o.Spec.VolumeClaimTemplates {
				p.folders[claim.Metadata.Name] = n.volume("")
			}
			n.pods = append(n.pods, p)
			n.create(p)
		}
	}
}

// create starts a pod afresh. It keeps only its name and its claims.
func (n *namespace) create(p *pod) {
	p.address = n.newAddress()
	for _, v := range p.Volumes {
		switch {
		case v.Secret != nil:
			p.folders[v.Name] = n.secrets[v.Secret.SecretName]
		case v.EmptyDir.Medium == "Memory":
			p.folders[v.Name] = n.volume("/dev/shm")
		default:
			p.folders[v.Name] = n.volume("")
		}
	}
	n.publishNames()
	n.startContainer(p)
}

func (p *pod) matches(selector map[string]any) bool {
	for label, value := range selector {
		if p.labels[label] != value {
			return false
		}
	}
	return true
}

// publishNames writes to /etc/hosts what the cluster's DNS would answer.
func (n *namespace) publishNames() {
	var hosts []byte
	for _, service := range n.services {
		for _, p := range n.pods {
			name := service.Metadata.Name
			if p.subdomain == name {
				name = p.name + "." + name
			}
			if p.matches(service.Spec.Selector) {
				hosts = fmt.Appendln(hosts, p.address, name)
			}
		}
	}
	must(n.T, os.WriteFile(filepath.Join(n.root, "etc/hosts"), hosts, 0o644))
}

func (n *namespace) startContainer(p *pod) {
	c := p.Containers[0]
	var env, expansions, args []string
	for _, from := range c.EnvFrom {
		env = append(env, n.variables[from.ConfigMapRef.Name+from.SecretRef.Name]...)
	}
	fields := map[string]string{"metadata.name": p.name, "spec.nodeName": "host-of-" + p.name + ".compute.internal", "status.podIP": p.address}
	for _, v := range c.Env {
		value := fields[v.ValueFrom.FieldRef.FieldPath]
		env, expansions = append(env, v.Name+"="+value), append(expansions, "$("+v.Name+")", value)
	}
	for _, arg := range c.Args {
		args = append(args, strings.NewReplacer(expansions...).Replace(arg))
	}
	var mounts []mount
	for _, m := range c.VolumeMounts {
		mounts = append(mounts, mount{p.folders[m.Name], m.MountPath, map[bool]string{true: "ro", false: "rw"}[m.ReadOnly]})
	}
	p.process = n.start(p.name, n.container(p.address, mounts, env, args...))
}

// awaitProbes returns once every probe of every pod has succeeded.
func (n *namespace) awaitProbes() {
	const ask = `exec 3<>"/dev/tcp/$0"; [ -z "$1" ] || { printf 'GET %s HTTP/1.1\r\nHost: pod\r\n\r\n' "$1" >&3; head -1 <&3 | grep ' 200 '; }`
	for _, p := range n.pods {
		c, deadline := p.Containers[0], time.Now().Add(2*time.Minute)
		for _, probe := range []*probe{c.StartupProbe, c.LivenessProbe, c.ReadinessProbe} {
			if probe == nil {
				continue
			}
			port := fmt.Sprint(p.address, "/", probe.HTTPGet.Port+probe.TCPSocket.Port)
			for exec.Command("nsenter", "--net="+n.network, "timeout", "10", "bash", "-ec", ask, port, probe.HTTPGet.Path).Run() != nil {
				if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
					n.Fatalf("%s fails its probe %+v", p.name, *probe)
				}
			}
		}
	}
}
