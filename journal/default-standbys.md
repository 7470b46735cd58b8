# Standbys by default
