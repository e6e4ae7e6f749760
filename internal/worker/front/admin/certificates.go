package admin

import (
	"fmt"

	"paddock/internal/cluster"
)

// judgeCertificates sees a risk only if one more failure could leave clients no worker, since any serves every tenant.
func (s survey) judgeCertificates(f *findings) {
	var refused []string
	accepted := map[string]bool{} // by failure domain
	for _, m := range s.view.Workers() {
		if why := s.loads[m.Name].Certificate; why != "" {
			refused = append(refused, fmt.Sprintf("%s (%s)", m.Name, why))
		} else if s.serves(m.Name) {
			accepted[m.Domain] = true
		}
	}
	report := f.note
	if len(accepted) < 2 {
		report = f.risk
	}
	if len(refused) > 0 {
		report("Renew the files of --tls-cert and --tls-key, which are read again within a minute. Until then, clients that check them refuse those workers.",
			"Workers whose certificate for clients is out of date: %s.", names(refused))
	}
	if soon := s.saying(func(l cluster.Load) string { return l.CertificateExpiring }); len(soon) > 0 {
		f.note("Renew the files of --tls-cert and --tls-key, which are read again within a minute.", "Workers whose certificate for clients expires soon: %s.", names(soon))
	}
}

// judgePeerCertificates sees a risk in any that is refused: open connections go on, but a failover may need a new one.
func (s survey) judgePeerCertificates(f *findings) {
	const renew = "Renew the files of --peer-cert, --peer-key and --peer-ca, which are read again within a minute."
	if refused := s.saying(func(l cluster.Load) string { return l.PeerCertificate }); len(refused) > 0 {
		f.risk(renew+" Until then, those nodes can make no new connection.", "Nodes whose certificate for other nodes is no longer good: %s.", names(refused))
	}
	if soon := s.saying(func(l cluster.Load) string { return l.PeerCertificateExpiring }); len(soon) > 0 {
		f.note(renew, "Nodes whose certificate for other nodes expires soon: %s.", names(soon))
	}
}

// saying returns each node whose load has a remark, with the remark.
func (s survey) saying(remark func(cluster.Load) string) (nodes []string) {
	for _, m := range s.view.Members {
		if text := remark(s.loads[m.Name]); text != "" {
			nodes = append(nodes, fmt.Sprintf("%s (%s)", m.Name, text))
		}
	}
	return nodes
}
