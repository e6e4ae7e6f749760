package call

import "paddock/api"

// Unreadable refuses a request whose body couldn't be read. If that was the server's doing, the client may send it again.
func Unreadable(err error) error {
	if code := api.CodeOf(err); code == api.Overloaded || code == api.Unavailable {
		return err
	}
	return api.Errorf(api.BadRequest, "reading the request: %v", err)
}
