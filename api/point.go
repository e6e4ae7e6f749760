package api

import (
	"net/url"
	"strconv"
	"time"
)

// Query returns the point as a URL's parameters.
func (p Point) Query() url.Values {
	query := url.Values{}
	if p.AtTXID != nil {
		query.Set("at_txid", strconv.FormatUint(*p.AtTXID, 10))
	}
	if p.AtTime != nil {
		query.Set("at_time", p.AtTime.Format(time.RFC3339Nano))
	}
	if p.AtTag != "" {
		query.Set("at_tag", p.AtTag)
	}
	return query
}

// ParsePoint reads what [Point.Query] wrote. It refuses other parameters, since a misspelt one would mean the present.
func ParsePoint(query url.Values) (p Point, _ error) {
	for name := range query {
		var err error
		switch name {
		case "at_txid":
			p.AtTXID = new(uint64)
			*p.AtTXID, err = strconv.ParseUint(query.Get(name), 10, 64)
		case "at_time":
			p.AtTime = new(time.Time)
			*p.AtTime, err = time.Parse(time.RFC3339, query.Get(name))
		case "at_tag":
			p.AtTag = query.Get(name)
			if err := CheckTagName(PlainTagName(p.AtTag)); err != nil {
				return p, err
			}
		default:
			return p, Errorf(BadRequest, "there is no parameter %.80q, only at_txid, at_time and at_tag", name)
		}
		if err != nil {
			return p, Errorf(BadRequest, "at_txid must be a number, and at_time like 2027-01-05T09:30:00Z, with %%2B for a plus: %v", err)
		}
	}
	return p, nil
}
