// Package sessionvar holds the system variables and user variables of a session, and the global values that it inherits.
// Package sysvar has their definitions.
package sessionvar

// RecordPrefix, followed by a lowercase variable name, names the record that holds a global value as text.
const RecordPrefix = "setting/"
