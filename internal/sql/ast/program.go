package ast

// Program is a stored procedure, function, trigger or event. Names of variables, labels, cursors and conditions are lowercase.
type Program struct {
	Parameters []ProgramParameter
	// ReturnType is the SQL text of a function's type.
	ReturnType string
	// Characteristics are the clauses between the signature and the body.
	Comment, DataAccess string
	IsDeterministic     bool
	Body                Command
	BodyText            string
	// ReservedNameError is the syntax error of a new definition that declares a reserved word, or nil.
	ReservedNameError error

	// AllowsResults is true for a procedure or event, which may also commit and run dynamic SQL.
	AllowsResults bool
	IsEvent       bool
}

// ProgramParameter is a parameter of a procedure or function.
type ProgramParameter struct {
	Name, Type string
	In, Out    bool
}

// Block is BEGIN ... END. Its declarations are its first statements.
type Block struct {
	command
	Label      string
	Statements []Command
}

// DeclareVariables declares variables of one type. Default may be nil.
type DeclareVariables struct {
	command
	Names   []string
	Type    string
	Default *Query
}

// Condition selects errors and warnings. Exactly one field is set.
type Condition struct {
	Number   uint16
	SQLState string
	// Class is "sqlexception", "sqlwarning" or "not found".
	Class string
	// Name refers to a DeclareCondition.
	Name string
}

// DeclareCondition names a condition.
type DeclareCondition struct {
	command
	Name      string
	Condition Condition
}

// DeclareHandler is a CONTINUE or EXIT handler.
type DeclareHandler struct {
	command
	Exits      bool
	Conditions []Condition
	Body       Command
}

// DeclareCursor names a query.
type DeclareCursor struct {
	command
	Name  string
	Query *Query
}

// CursorOperation is OPEN, FETCH or CLOSE.
type CursorOperation struct {
	command
	// Operation is the lowercase keyword.
	Operation, Name string
	Into            []Variable
}

// Branch is one arm of IF or CASE.
type Branch struct {
	Condition  *Query
	Statements []Command
}

// Conditional is IF or CASE. The last branch has no condition if it is ELSE. A CASE must match a branch.
type Conditional struct {
	command
	IsCase bool
	// Operand, unless nil, is evaluated once, and is the only parameter of each condition.
	Operand  *Query
	Branches []Branch
}

// Loop is LOOP, WHILE or REPEAT. While and Until may be nil.
type Loop struct {
	command
	Label        string
	While, Until *Query
	Statements   []Command
}

// Jump is LEAVE or ITERATE.
type Jump struct {
	command
	Label    string
	Iterates bool
}

// Return ends a function.
type Return struct {
	command
	Value *Query
}

// Signal is SIGNAL or RESIGNAL. Items are keyed by their lowercase names, such as message_text.
type Signal struct {
	command
	IsResignal bool
	Condition  Condition
	Items      []Assignment
}
