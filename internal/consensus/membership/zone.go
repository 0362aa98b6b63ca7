package membership

import (
	"fmt"
	"regexp"
	"slices"
)

var zonePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateZone returns an error if zone is not a valid name.
func ValidateZone(zone string) error {
	if !zonePattern.MatchString(zone) {
		return fmt.Errorf("zone %q must have 1 to 63 letters, digits, dots, hyphens or underscores, and begin with a letter or digit", zone)
	}
	return nil
}

// GetZoneRank returns the index of zone in PreferredZones, or their count for any other zone. Leadership belongs at the lowest rank.
func (c *Configuration) GetZoneRank(zone string) int {
	if index := slices.Index(c.PreferredZones, zone); index >= 0 {
		return index
	}
	return len(c.PreferredZones)
}

// ListVoterZones returns the sorted zones that have a voter.
func (c *Configuration) ListVoterZones() (zones []string) {
	for _, member := range c.Members {
		if !member.Learner && member.Zone != "" {
			zones = append(zones, member.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// WithPreferredZones returns the next version, or c if it has these zones already. Each zone must have a voter.
func (c *Configuration) WithPreferredZones(zones []string) (*Configuration, error) {
	if slices.Equal(zones, c.PreferredZones) {
		return c, nil
	}
	voterZones := c.ListVoterZones()
	for index, zone := range zones {
		if !slices.Contains(voterZones, zone) {
			return nil, fmt.Errorf("no voter is in zone %q; the voters' zones are %q", zone, voterZones)
		}
		if slices.Contains(zones[:index], zone) {
			return nil, fmt.Errorf("zone %q is listed twice", zone)
		}
	}
	next := c.NextVersion()
	next.PreferredZones = slices.Clone(zones)
	return next, nil
}

// ListZoneWarnings describes the zones whose loss would leave no quorum of available voters, and incomplete zone settings.
func (c *Configuration) ListZoneWarnings(isAvailable func(voter Member) bool) (warnings []string) {
	zones, hasQuorum := c.ListVoterZones(), c.HasQuorum(isAvailable)
	for _, zone := range zones {
		if !c.HasQuorum(func(voter Member) bool { return voter.Zone != zone }) {
			warnings = append(warnings, fmt.Sprintf("the loss of zone %s would stop the cluster: fewer than %d of the %d voters are in other zones",
				zone, c.Quorum(), c.VoterCount()))
		} else if hasQuorum && !c.HasQuorum(func(voter Member) bool { return voter.Zone != zone && isAvailable(voter) }) {
			warnings = append(warnings, fmt.Sprintf("the loss of zone %s would stop the cluster while voters in other zones are unreachable", zone))
		}
	}
	for _, member := range c.Members {
		if !member.Learner && member.Zone == "" && len(zones) > 0 {
			warnings = append(warnings, fmt.Sprintf("the voter %s has no zone; start it with --zone", member.SQLAddress))
		}
	}
	for _, zone := range c.PreferredZones {
		if !slices.Contains(zones, zone) {
			warnings = append(warnings, fmt.Sprintf("the preferred zone %s has no voter", zone))
		}
	}
	return warnings
}
