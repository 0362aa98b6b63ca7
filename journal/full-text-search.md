# Full-text search
