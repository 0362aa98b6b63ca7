package history

import "fmt"

// GeneratedID is the AUTO_INCREMENT value of a committed row, as its client or a later read saw it.
type GeneratedID struct {
	ID int64
	// Token identifies the INSERT statement.
	Token int64
}

// CheckGeneratedIDs checks that no two rows ever had the same id, and that no row had two.
func CheckGeneratedIDs(observations []GeneratedID) error {
	tokensByID, idsByToken := map[int64]int64{}, map[int64]int64{}
	for _, observation := range observations {
		if token, exists := tokensByID[observation.ID]; exists && token != observation.Token {
			return fmt.Errorf("AUTO_INCREMENT id %d was reused: inserts %d and %d both got it", observation.ID, token, observation.Token)
		}
		if id, exists := idsByToken[observation.Token]; exists && id != observation.ID {
			return fmt.Errorf("insert %d has both id %d and id %d", observation.Token, id, observation.ID)
		}
		tokensByID[observation.ID], idsByToken[observation.Token] = observation.Token, observation.ID
	}
	return nil
}
