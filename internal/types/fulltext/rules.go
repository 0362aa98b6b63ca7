package fulltext

import (
	"strconv"

	"github.com/transload/transload/internal/catalog"
)

// RecordName names the record with the JSON of the Settings that a migration has copied from its source.
const RecordName = "full_text_settings"

// DefaultSettings are those of MySQL.
var DefaultSettings = ParseSettings(nil)

// Settings has the rules of each storage engine.
type Settings struct{ InnoDB, MyISAM catalog.WordRules }

// ParseSettings takes the global variables of a server. One that is absent has its default.
func ParseSettings(globals map[string]string) Settings {
	getText := func(name, defaultText string) string {
		if text, isSet := globals[name]; isSet {
			return text
		}
		return defaultText
	}
	getNumber := func(name, defaultText string) int {
		number, _ := strconv.Atoi(getText(name, defaultText))
		return number
	}
	s := Settings{
		InnoDB: catalog.WordRules{MinLength: getNumber("innodb_ft_min_token_size", "3"), MaxLength: getNumber("innodb_ft_max_token_size", "84"), Stopwords: catalog.StopwordsInnoDB},
		MyISAM: catalog.WordRules{MinLength: getNumber("ft_min_word_len", "4"), MaxLength: getNumber("ft_max_word_len", "84") - 1, Stopwords: catalog.StopwordsMyISAM, KeepsCase: true},
	}
	if globals["innodb_ft_enable_stopword"] == "OFF" {
		s.InnoDB.Stopwords = catalog.StopwordsNone
	} else if globals["innodb_ft_server_stopword_table"] != "" {
		s.InnoDB.Stopwords = catalog.StopwordsUnknown
	}
	switch file := getText("ft_stopword_file", "(built-in)"); {
	case getText("ft_boolean_syntax", defaultBooleanSyntax) != defaultBooleanSyntax || file != "" && file != "(built-in)":
		s.MyISAM.Stopwords = catalog.StopwordsUnknown
	case file == "":
		s.MyISAM.Stopwords = catalog.StopwordsNone
	}
	return s
}

const defaultBooleanSyntax = `+ -><()~*:""&|`

// GetRules returns the rules for the indexes of table.
func (s *Settings) GetRules(table *catalog.Table) catalog.WordRules {
	if table.HasTransactionalEngine() {
		return s.InnoDB
	}
	return s.MyISAM
}

// IsIndexed reports whether the word has an allowed length and is no stopword.
func (w Word) IsIndexed(rules *catalog.WordRules) bool {
	if w.Length < rules.MinLength || w.Length > rules.MaxLength {
		return false
	}
	var lowercase [len("unfortunately")]byte
	if len(w.Text) > len(lowercase) {
		return true
	}
	for i, character := range w.Text {
		lowercase[i] = character | 0x20
	}
	return !stopwords[rules.Stopwords][string(lowercase[:len(w.Text)])]
}
