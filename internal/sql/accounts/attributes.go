package accounts

import (
	"cmp"
	"encoding/json"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/binaryjson"
)

// userAttributes is the column User_attributes of mysql.user.
type userAttributes struct {
	Metadata json.RawMessage `json:"metadata,omitempty"`
	Lockout  struct {
		AttemptCount int `json:"failed_login_attempts"`
		Days         int `json:"password_lock_time_days"`
	} `json:"Password_locking,omitzero"`
	SecondaryCredential string `json:"additional_password,omitempty"`
}

// ParseSecondaryCredential returns the retained password's hash from a value of User_attributes, which is empty for NULL.
func ParseSecondaryCredential(text string) ([]byte, error) {
	var attributes userAttributes
	err := json.Unmarshal([]byte(cmp.Or(text, "null")), &attributes)
	return []byte(attributes.SecondaryCredential), err
}

// FormatUserAttributes returns the value of User_attributes, which is empty for NULL.
func (a *Account) FormatUserAttributes() string {
	attributes := userAttributes{Metadata: json.RawMessage(a.Metadata), SecondaryCredential: string(a.SecondaryCredential)}
	attributes.Lockout.AttemptCount, attributes.Lockout.Days = a.Lockout.AttemptCount, a.Lockout.Days
	text, _ := json.Marshal(attributes) // Metadata is valid JSON.
	if object, _ := parseObject(text); len(object.Children) > 0 {
		return formatJSON(object)
	}
	return ""
}

// parseMetadata parses the string after COMMENT or ATTRIBUTE.
func (p *parser) parseMetadata(isComment bool) accountOption {
	text := []byte(p.ExpectKind(lexer.String))
	if isComment {
		text, _ = json.Marshal(map[string]string{"comment": string(text)}) // Every string can be encoded.
	}
	patch, isObject := parseObject(text)
	if p.Err() == nil && !isObject {
		p.Fail(sqlerror.New(sqlerror.InvalidUserAttributeJSON, "The user attribute must be a valid JSON object"))
	}
	return func(account *Account) {
		current, _ := parseObject([]byte(account.Metadata))
		account.Metadata = formatJSON(binaryjson.ApplyMergePatch(current, patch))
	}
}

func parseObject(text []byte) (object binaryjson.Node, isObject bool) {
	encoded, err := binaryjson.Parse(nil, text)
	if err == nil {
		object, err = binaryjson.Decode(encoded)
	}
	return object, err == nil && object.Kind == binaryjson.KindObject
}

// formatJSON returns MySQL's text form.
func formatJSON(object binaryjson.Node) string {
	text, _ := object.AppendText(nil) // Values that were parsed from text have a text form.
	return string(text)
}
