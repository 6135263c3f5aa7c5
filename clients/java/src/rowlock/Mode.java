package rowlock;

/** All but INCREMENT are PostgreSQL's row-lock strengths, and conflict as those do. INCREMENT is for changes that commute, such as credits. */
public enum Mode { KEY_SHARE, SHARED, INCREMENT, NO_KEY_UPDATE, EXCLUSIVE }
