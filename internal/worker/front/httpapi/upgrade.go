package httpapi

import "net/http"

func (s *Server) upgradeRoutes() {
	s.admin("GET /v1/upgrade", whole(http.StatusOK, s.Fleet.Upgrade))
	s.admin("POST /v1/upgrade/finish", irreversible(whole(http.StatusOK, s.Fleet.FinishUpgrade)))
	s.admin("GET /v1/can-stop", func(w *exchange, r *http.Request) error {
		answer, err := s.Fleet.CanStop(r.Context(), r.FormValue("target"))
		return w.reply(http.StatusOK, answer, err)
	}, "target")
}
