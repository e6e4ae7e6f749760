# Installing

## The problem

Release 0.3.0 had a Debian package and an archive, which no test built. It had no image and no example for Kubernetes. Each client had one sentence on how to install it, and nothing had tried either from outside the checkout.

## The image

| Option | Verdict |
|---|---|
| A Dockerfile on a base image | It needs an engine and a download, and the program is static |
| `ko` or go-containerregistry | Not tried: a large dependency, for three small JSON files and a tar file |
| `tar` and `sha256sum` in a script | Chosen. The image is 26 MB, and two runs on the same files gave the same bytes |

S3 needs the public authorities. They come from Debian's Mozilla folder and not from the machine's bundle, which would carry a builder's private authorities into everyone's image.
skopeo read the image, and converted it to Docker's format, which checks every digest.

## Kubernetes

| Question | Choice | What lost, and why |
|---|---|---|
| How a node learns its zone | A StatefulSet for each role and zone, from one file with two blanks | One set that is spread over zones. A pod can't count on reading its machine's labels, and the image has no shell to look them up |
| Who founds the cluster | `paddock init` on the operator's machine, through forwarded ports | A Job. It would need the right to write Secrets, and a volume for the hidden file that allows the founding. A tool that applies manifests again would also run it again |
| Upgrades | `OnDelete`, and `node can-stop` before each zone | A rolling update. It goes by readiness, and nine sets would roll at once |
| `/dev/shm` | An `emptyDir` in memory, which outlasts a crashed container | The host's. It would also outlast a pod that is deleted by force, or a stop of all three stores at once, but even the baseline policy for pods forbids it. Without a proof a node waits, and loses nothing |
| A node's address | Its pod's IP address, with DNS names only as seeds | Names everywhere. Nodes already tell each other of a new address, and a cached name would lag |

A weakness remains. Stores and coordinators have no `/readyz`, so a disruption budget counts a store that is still catching up. The manual says to ask `node can-stop` before a drain.

The test reads the manifests and starts their 15 pods from the image's files. Each is the first process of its own namespaces, with the image's user and a root that it can't write to.
The manual's `kubectl` commands, apart from `port-forward`, were also run once against an API server of Kubernetes 1.34 with no kubelet. It admitted a pod of each kind under the restricted policy.

## The clients

Go accepts a replacement whose `go.mod` has the replaced name, so the module can stay `paddock` wherever it is hosted. npm can't install a folder of a git repository, so users pack a file.
The tests take the commands from the two pages, and run them against a local repository that git takes for the pages' URL.
