"""Workers on other machines of the hospital. The site dials them, and they read their datasets from it."""
