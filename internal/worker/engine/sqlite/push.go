package sqlite

// pushProbe ends the query with which Turso's replicas begin a push. It is the only place to stop one, since their next
// request carries on after a step has failed.
const pushProbe = " FROM turso_sync_last_change_id WHERE client_id = ?"

var errPush = NewError("SQLITE_AUTH", "Paddock takes no pushes from a replica, since a push can overwrite what others have committed, "+
	"or commit half a transaction. Write with another client")
